package aged

import (
	"context"
	"time"

	"example.com/splitpoint/internal/cluster/protocol"
)

const podsPerRoom = 4

// churn is rooms that have had replicas of new names each day, and go on today.
type churn struct {
	*site
	days  int
	rooms []*story
}

func measureChurn(ctx context.Context, r *run) error {
	for _, days := range r.Days {
		r.heading("Churn: %d live rooms after %d daily deploys, on %d nodes", r.DeployedRooms, days, r.Nodes)
		if err := r.withSite(ctx, func(s *site) []step { return churn{s, days, r.stories("doc", r.DeployedRooms)}.steps() }); err != nil {
			return err
		}
	}
	return nil
}

func (c churn) steps() []step {
	return []step{
		c.writePast(c.tell), c.startNodes, c.awaitExpiry, c.awaitWhole, c.sweeper.Restart, c.awaitSweep, c.awaitRest,
		func(ctx context.Context) error {
			_, err := c.record(ctx, c.rooms, pods(c.days, podsPerRoom), time.Second, pause(c.Watch/2), c.watch)
			return err
		},
		c.awaitSweep, c.awaitRest, c.measure("a verdict", c.ask(c.rooms[0])),
		c.split, c.awaitListed(c.rooms[0]), c.measure("a verdict on a split", c.ask(c.rooms[0])),
	}
}

func (c churn) tell(ctx context.Context, p *past) error {
	began := time.Now().Add(day/2 - time.Duration(c.days)*day)
	for n := range c.days {
		at := began.Add(time.Duration(n) * day)
		for _, room := range c.rooms {
			if err := p.deploy(ctx, room, pods(n, podsPerRoom), at); err != nil {
				return err
			}
			if err := p.play(ctx, room, 1, time.Minute, at.Add(time.Minute)); err != nil {
				return err
			}
		}
	}
	for _, room := range c.rooms {
		p.close(room)
	}
	return nil
}

// awaitExpiry returns once only the last week's logs have records.
func (c churn) awaitExpiry(ctx context.Context) error {
	for _, room := range c.rooms {
		err := until(ctx, func() (bool, error) {
			kept, err := c.countLogs(ctx, room.room, func(log protocol.Log) bool { return log.Runs[0].Expired < log.Runs[0].Claim.End })
			return kept <= 7*podsPerRoom, err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (c churn) watch(ctx context.Context) error {
	spent, err := c.cost(ctx, pause(c.Watch))
	if err != nil {
		return err
	}
	visited := max(spent.sum(visits), 1)
	c.figure("an event a second in each", "%s", spent)
	c.figure("  for each of the visits", "%.2f ms of the sweeper's CPU, %.0f bytes to and from the nodes",
		1e3*spent.reading[c.sweeper.Pid()][cpuSeconds]/visited, (spent.sum(sentBytes)+spent.sum(receivedBytes))/visited)
	return c.printSweeper(ctx)
}

// split deploys the first room once more, and has it split at its next event.
func (c churn) split(ctx context.Context) error {
	c.rooms[0].splitAt = c.rooms[0].events + 1
	_, err := c.record(ctx, c.rooms[:1], pods(c.days+1, podsPerRoom), time.Hour)
	return err
}
