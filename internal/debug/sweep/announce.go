package sweep

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/splitpoint/internal/base/wait"
)

const (
	postsAtOnce = 64
	// A group's first post waits gatherFor, and the next ones are groupEvery apart, so that one bug makes few.
	gatherFor  = 2 * time.Second
	groupEvery = 10 * time.Second
	maxPosted  = 5000 // findings in one post
	// lastPostsFor is how long posts under way may delay a stop: until each has been answered and noted, or its next owner would repeat it.
	lastPostsFor = callTimeout + 5*time.Second
)

// posting is a finding that awaits the webhook. Sweeper.mu guards it.
type posting struct {
	Finding
	file  *file
	due   time.Time
	tries int
	most  int // findings in a post that has it
	// capped says that a post of more than most was refused again, so that its size is the likely reason.
	capped bool
}

// queue brings a file's postings and alerts in line with its splits and its ledger. It needs the file's turn, and s.mu.
func (s *Sweeper) queue(f *file) {
	old := map[Incident]*posting{}
	for _, p := range f.unposted {
		old[p.Incident] = p
	}
	f.unposted, f.alerts = nil, f.ledger.alerts()
	for _, split := range slices.Concat(f.ledger.owed(f.Splits), f.Splits, f.unproved) {
		e := f.ledger.entries[split.Incident]
		if !s.options.Delivery.enabled() || e == nil || e.Announced {
			continue
		}
		if p := old[split.Incident]; p != nil && (p.Suspect == nil) == (split.Suspect == nil) {
			p.Healed = split.Healed
			f.unposted = append(f.unposted, p)
			continue
		}
		// The last owner gets time to notice that it has lost the room, and to end a post that it may have begun.
		due := s.contested.Add(rosterTTL)
		if e.inherited {
			due = due.Add(callTimeout)
		}
		f.unposted = append(f.unposted, &posting{Finding: split, file: f, most: maxPosted, due: later(due, time.Now())})
	}
}

// announce posts what is queued, until ctx ends.
func (s *Sweeper) announce(ctx context.Context) {
	finishing, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(lastPostsFor, cancel) })()
	width, posted := 1, map[string]time.Time{} // a receiver that is down gets one try at a time
	for wait.For(ctx, checkInEvery) == nil {
		maps.DeleteFunc(posted, func(_ string, at time.Time) bool { return time.Since(at) >= groupEvery })
		for posts := s.duePosts(posted); len(posts) > 0 && ctx.Err() == nil; {
			wave := posts[:min(width, len(posts))]
			posts = posts[len(wave):]
			var taken atomic.Bool
			var posting sync.WaitGroup
			for _, post := range wave {
				posted[post[0].Group] = time.Now()
				posting.Go(func() { taken.CompareAndSwap(false, s.post(finishing, post)) })
			}
			posting.Wait()
			if width = postsAtOnce; !taken.Load() {
				width = 1
				break
			}
		}
	}
}

// duePosts puts those tried least first, so that a post which the receiver rejects holds up no other.
func (s *Sweeper) duePosts(postedLately map[string]time.Time) (posts [][]*posting) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var due []*posting
	now := time.Now()
	for _, f := range s.files {
		for _, p := range f.unposted {
			if !p.due.After(now) {
				due = append(due, p)
			}
		}
	}
	slices.SortFunc(due, func(a, b *posting) int { return cmp.Or(a.tries-b.tries, a.due.Compare(b.due)) })
	if !s.options.Delivery.Groups {
		return slices.Collect(slices.Chunk(due, 1))
	}
	for group, members := range partition(due, func(p *posting) string { return p.Group }) {
		if postedLately[group].IsZero() && slices.ContainsFunc(members, func(p *posting) bool { return now.Sub(p.due) >= gatherFor }) {
			posts = append(posts, divide(members)...)
		}
	}
	slices.SortStableFunc(posts, func(a, b []*posting) int { return a[0].tries - b[0].tries })
	return posts
}

// divide makes posts of a group. A receiver may have refused everything for a while,
// so after one small post the rest is tried whole, until that is refused too. It needs Sweeper.mu.
func divide(group []*posting) [][]*posting {
	most := slices.MinFunc(group, func(a, b *posting) int { return a.most - b.most }).most
	for _, p := range group {
		p.most = most
	}
	if len(group) > most && !slices.ContainsFunc(group, func(p *posting) bool { return p.capped }) {
		return [][]*posting{group[:most], group[most:]}
	}
	return slices.Collect(slices.Chunk(group, most))
}

// post makes one call of the webhook, and reports whether all went well.
func (s *Sweeper) post(ctx context.Context, post []*posting) bool {
	s.mu.Lock()
	for _, p := range post {
		p.tries++
		p.due = time.Now().Add(backoff(p.tries))
	}
	s.mu.Unlock()

	// Another sweeper may have posted them since the ledgers were read. One that can't be read has to wait.
	post = s.withLedgers(post, func(l *ledger, _ []*posting) error { return l.load(ctx, s.options.Cluster) })
	if len(post) == 0 {
		return true
	}
	findings := make([]Finding, len(post))
	alerts, splits := map[*posting]*Finding{}, map[*posting]Finding{}
	s.mu.Lock()
	for i, p := range post {
		findings[i], splits[p] = p.asPosted(), p.Finding
		if s.options.Delivery.Repeats {
			alerts[p] = new(findings[i])
		}
	}
	s.mu.Unlock()
	if err := s.postToAll(ctx, findings); err != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		if errors.Is(err, errTooLarge) {
			for _, p := range post {
				p.capped = p.capped || len(post) > p.most
				p.most = min(p.most, (len(post)+1)/2)
			}
		}
		return false
	}
	s.withLedgers(post, func(l *ledger, posted []*posting) error {
		for _, p := range posted {
			for incident, e := range l.entries {
				if incident == p.Incident || l.entries[p.Incident] == nil && splits[p].restates(incident) {
					e.Announced, e.Owed, e.Alert, l.unsaved = true, nil, alerts[p], true
					if e.Fired = time.Now(); e.Over && (!e.Gone || !l.roomDiffers) {
						l.resolveAlert(e)
					}
				}
			}
		}
		return l.save(ctx, s.options.Cluster) // if it fails, the room's next visit saves it
	})
	return true
}

// postToAll returns once any receiver has taken the post, so that one which hangs holds up nothing. The other calls go on.
func (s *Sweeper) postToAll(ctx context.Context, findings []Finding) (failures error) {
	receivers := len(s.options.Delivery.Receivers)
	answers := make(chan error, receivers)
	for receiver := range receivers {
		go func() { answers <- s.postTo(ctx, receiver, findings) }()
	}
	for range receivers {
		err := <-answers
		if err == nil {
			return nil
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

func (s *Sweeper) postTo(ctx context.Context, receiver int, findings []Finding) error {
	calling, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	err := s.options.Delivery.Receivers[receiver](calling, findings)
	s.noteFailure(ctx, receiver, err, "room", findings[0].Room)
	return err
}

// noteFailure logs a receiver by its number, since its URL is often a secret.
func (s *Sweeper) noteFailure(ctx context.Context, receiver int, err error, about ...any) {
	if err != nil && ctx.Err() == nil {
		s.postWarnings.Do(func() {
			s.options.Log.With("url", receiver+1).With(about...).Warn("the webhook failed", "error", err)
		})
		s.mu.Lock()
		defer s.mu.Unlock()
		s.status.WebhookFailures++
	}
}

// withLedgers uses the ledger of each room in a post. It returns the postings for which that worked, and that are still ours to post.
func (s *Sweeper) withLedgers(post []*posting, use func(*ledger, []*posting) error) (left []*posting) {
	var using errgroup.Group
	using.SetLimit(postsAtOnce)
	for room, postings := range partition(post, func(p *posting) string { return p.Room }) {
		using.Go(func() error {
			f := postings[0].file
			f.lock()
			defer f.unlock()
			err := use(&f.ledger, postings)
			s.mu.Lock()
			defer s.mu.Unlock()
			s.queue(f)
			for _, p := range postings {
				if err == nil && s.files[room] == f && slices.Contains(f.unposted, p) {
					left = append(left, p)
				}
			}
			return nil
		})
	}
	_ = using.Wait() // they return no error
	return left
}
