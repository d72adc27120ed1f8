package verdict

// Release frees what the sweeper keeps of a room between visits. The next one begins from the room's marks.
func (s *Sweeper) Release(room string) { s.take(room) }
