package verdict

// This file is the last check on "agree", and on "all has healed": the replicas' own last records
// must not differ. It replays nothing, and uses nothing of packages judge and pass. It is a net
// under those, and can't see a difference that healed, or one on a key that has long been idle.
