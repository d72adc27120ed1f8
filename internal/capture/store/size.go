package store

// Size returns how many bytes a room's records take: in blocks, and the newest in drafts. It reads the room's whole index.
func (s *Store) Size(name string) (int64, error) {
	held, err := s.Room(name)
	if err != nil {
		return 0, err
	}
	if err := s.calls.enter(); err != nil {
		return 0, err
	}
	defer s.calls.leave()
	var bytes int64
	counted := map[location]bool{} // replicas share blocks
	count := func(e entry) bool {
		if !counted[e.at] {
			counted[e.at], bytes = true, bytes+int64(e.at.size)
		}
		return true
	}
	for _, log := range held.Logs {
		for _, run := range log.Runs {
			if err := s.entries(RunID{name, log.Replica, run.Epoch}, 1, nil, count); err != nil {
				return 0, err
			}
		}
	}
	if r := s.rooms.resident(name, false); r != nil {
		defer r.mu.Unlock()
		for _, d := range r.drafts {
			bytes += int64(d.tape.size())
		}
	}
	return bytes, nil
}
