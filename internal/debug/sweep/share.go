package sweep

import (
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/internal/base/wait"
	"example.com/splitpoint/internal/cluster"
)

// lapseAfter is how long a sweeper may stand still before the others may have taken its rooms.
const lapseAfter = rosterTTL - 2*checkInEvery

// shareOut settles which partitions are ours. Only Run calls it, and only it changes them.
// It returns the files of the rooms that no longer are.
func (s *Sweeper) shareOut() (lost []*file) {
	defer func() { lost = s.assure() }()
	roster, m := s.tallyRoster(), s.options.Cluster.Map()
	if roster == nil {
		s.tallied = time.Time{}
		return nil
	}
	// After a pause or a cut its share looks the same, but another may have had it meanwhile.
	if time.Since(s.tallied) > lapseAfter {
		s.mu.Lock()
		s.lapses++
		s.mu.Unlock()
	}
	if s.tallied = time.Now(); m == s.sharedBy && maps.EqualFunc(roster, s.roster, slices.Equal) {
		return nil
	}
	self := s.Status().Name
	var ours share
	gains := false
	for p := range cluster.Partition(cluster.Partitions) {
		ours[p] = roster.owner(m, p) == self
		gains = gains || ours[p] && !s.owned[p]
	}
	// One that has just dropped out may only be slower to reach nodes that have restarted.
	_, hadAShare := s.roster[self]
	alone := len(roster) == 1 && (len(s.roster) == 0 || len(s.roster) == 1 && hadAShare)
	if s.roster, s.sharedBy = roster, m; !gains && ours == s.owned {
		return nil
	}
	s.options.Log.Info("sharing the rooms", "self", self, "sweepers", slices.Sorted(maps.Keys(roster)))

	s.mu.Lock()
	defer s.mu.Unlock()
	if s.owned = ours; gains {
		if s.takeovers++; !alone {
			s.contested = time.Now()
		}
	}
	for _, r := range s.rooms {
		s.reassign(r)
	}
	s.mayHaveLost = true
	return nil
}

// isAssured reports whether most nodes have just confirmed the sweeper's share. It needs s.mu.
func (s *Sweeper) isAssured() bool { return time.Since(s.assured) <= lapseAfter }

// assure notes that most nodes answer. After a time in which they didn't, each file is stale until its room's next visit.
// Only then does it give up the files of rooms that it has lost: in an outage each sweeper takes the others for abler, and none can read a ledger.
func (s *Sweeper) assure() (lost []*file) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.mostAnswer() {
		return nil
	}
	if s.mayHaveLost {
		s.mayHaveLost = false
		for room, f := range s.files {
			if !s.owned[cluster.PartitionOf(room)] {
				lost = append(lost, f)
				delete(s.files, room)
			}
		}
	}
	if !s.isAssured() {
		for room, f := range s.files {
			if f.stale = f.stale || len(f.alerts) > 0; f.stale {
				s.noteRoom(room, true, time.Now())
			}
		}
	}
	s.assured = time.Now()
	return lost
}

// bequeath sees that the nodes have the ledgers of rooms that have changed hands. They may not
// have been told of a post at the start of an outage, which the new owner would then make again.
func (s *Sweeper) bequeath(ctx context.Context, files []*file) {
	ctx, cancel := context.WithTimeout(ctx, maxRetry)
	defer cancel()
	var writing errgroup.Group
	writing.SetLimit(postsAtOnce)
	for _, f := range files {
		writing.Go(func() error {
			f.lock()
			defer f.unlock()
			for l := &f.ledger; len(l.entries) > 0; {
				err := l.load(ctx, s.options.Cluster)
				if err == nil && !l.unsaved {
					break
				} else if err == nil {
					_ = l.save(ctx, s.options.Cluster) // the next load tells, also if the new owner wrote at the same time
				}
				if wait.For(ctx, checkInEvery) != nil {
					break
				}
			}
			return nil
		})
	}
	_ = writing.Wait() // they return no error
}

// reachesMostHomes reports whether a partition's rooms can be read without some nodes.
func reachesMostHomes(m *cluster.Map, p cluster.Partition, unreached []string) bool {
	reached := m.HomeCount()
	for _, node := range unreached {
		if m.IsHome(p, node) {
			reached--
		}
	}
	return reached >= m.Majority()
}

// owner returns the heaviest of the sweepers that reach most of a partition's homes, or of all if none does.
func (r reaches) owner(m *cluster.Map, p cluster.Partition) (owner string) {
	ownerIsAble := false
	for name, unreached := range r {
		if able := reachesMostHomes(m, p, unreached); owner == "" || able && !ownerIsAble || able == ownerIsAble && p.Weight(name) > p.Weight(owner) {
			owner, ownerIsAble = name, able
		}
	}
	return owner
}

// tallyRoster lists the sweepers at work, or none if no node answers. One counts only if
// most of the nodes that answer us hear from it: one that reaches few can't do its share.
func (s *Sweeper) tallyRoster() reaches {
	s.mu.Lock()
	defer s.mu.Unlock()
	answering := slices.DeleteFunc(slices.Collect(maps.Values(s.followers)), func(f *follower) bool { return !f.answers() })
	if len(answering) == 0 {
		return nil
	}
	slices.SortFunc(answering, func(a, b *follower) int { return a.roster.at.Compare(b.roster.at) })
	roster, votes, onTrial := reaches{}, map[string]int{}, []string{}
	for _, f := range answering {
		onTrial = append(onTrial, f.roster.value.OnTrial...)
		for name, unreached := range f.roster.value.Sweepers {
			roster[name] = unreached
			votes[name]++
		}
	}
	maps.DeleteFunc(roster, func(name string, _ []string) bool { return votes[name] <= len(answering)/2 })
	roster[s.status.Name] = s.unreached()
	roster.passOver(onTrial)
	return roster
}

// passOver takes out each sweeper on trial for which another can stand in. Every life would take rooms again, and die before their posts.
func (r reaches) passOver(onTrial []string) {
	for tried, unreached := range r {
		if !slices.Contains(onTrial, tried) {
			maps.DeleteFunc(r, func(name string, its []string) bool {
				return slices.Contains(onTrial, name) && len(its) >= len(unreached)
			})
		}
	}
}

// unreached lists the nodes that don't answer. It needs s.mu.
func (s *Sweeper) unreached() (names []string) {
	for _, node := range s.options.Cluster.Map().Nodes {
		if f := s.followers[node.Name]; f == nil || !f.answers() {
			names = append(names, node.Name)
		}
	}
	return names
}

// mostAnswer needs s.mu.
func (s *Sweeper) mostAnswer() bool {
	m := s.options.Cluster.Map()
	return m.IsQuorum(cluster.Without(m.Nodes, s.unreached()...))
}
