package cli

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/splitpoint/internal/cluster"
	"example.com/splitpoint/internal/cluster/protocol"
)

// clusterSettings are zero unless given.
type clusterSettings struct {
	copies    int
	retention time.Duration
}

func addSettingsFlags(cmd *cobra.Command) *clusterSettings {
	s := new(clusterSettings)
	addCountFlag(cmd, &s.copies, "copies", fmt.Sprintf("keep each room on `N` nodes (%d in a new cluster)", cluster.DefaultCopies))
	cmd.Flags().Func("retention", "keep records for `TIME`, such as 36h or 30d (7d in a new cluster)", func(text string) (err error) {
		s.retention, err = parseDays(text)
		return err
	})
	return s
}

// addSilenceFlag's value is zero for "off".
func addSilenceFlag(cmd *cobra.Command, name, usage string) *time.Duration {
	after := new(time.Duration)
	cmd.Flags().Func(name, usage, func(text string) (err error) {
		if text == "off" {
			*after = 0
			return nil
		}
		*after, err = parseDays(text)
		if err != nil || *after < protocol.MaxLag {
			return fmt.Errorf("want off, or a time of at least %v, such as 15m", protocol.MaxLag)
		}
		return nil
	})
	return after
}

// addKeepCasesFlag's value is zero for "off".
func addKeepCasesFlag(cmd *cobra.Command) *time.Duration {
	life := new(time.Duration)
	cmd.Flags().Func("keep-cases", "keep each incident's report and case, values included, for `TIME` after it is found, or off (off in a new cluster)", func(text string) (err error) {
		if text == "off" {
			*life = 0
			return nil
		}
		*life, err = parseDays(text)
		if err != nil || *life > protocol.FactsLife {
			return fmt.Errorf("want off, or a time of at most %dd, such as 30d", protocol.FactsLife/(24*time.Hour))
		}
		return nil
	})
	return life
}

// addCountFlag adds a flag that refuses zero, so that zero can mean "not given".
func addCountFlag(cmd *cobra.Command, count *int, name, usage string) {
	cmd.Flags().Func(name, usage, func(text string) (err error) {
		if *count, err = strconv.Atoi(text); err != nil || *count < 1 {
			return errors.New("want a whole number from 1 up")
		}
		return nil
	})
}

func parseDays(text string) (time.Duration, error) {
	scale := time.Duration(1)
	if days, ok := strings.CutSuffix(text, "d"); ok && !strings.ContainsAny(days, "hms") {
		text, scale = days+"h", 24
	}
	d, err := time.ParseDuration(text)
	if err != nil || d <= 0 || d > math.MaxInt64/scale {
		return 0, errors.New("want a time such as 90m, 36h or 30d")
	}
	return d * scale, nil
}

// parseNode reads NAME=HOST:PORT or NAME=HOST:PORT@ZONE. The map checks the parts.
func parseNode(text string) (cluster.Node, error) {
	name, place, ok := strings.Cut(text, "=")
	if !ok {
		return cluster.Node{}, usagef("node %q: want NAME=HOST:PORT, or NAME=HOST:PORT@ZONE", text)
	}
	addr, zone, _ := strings.Cut(place, "@")
	node := cluster.Node{Name: name, Addr: addr, Zone: zone, State: cluster.Active}
	return node, node.Validate()
}
