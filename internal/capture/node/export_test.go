package node

// RegisterWithoutMuster is Register, for a node that plays one of cfadaba.
var RegisterWithoutMuster = (*Node).registerCommon
