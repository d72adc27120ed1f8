//go:build !tap

package tap

// On says that the program was built to note its answers.
const On = false
