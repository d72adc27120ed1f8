package install_test

import (
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/clusterdir"
	"example.com/splitpoint/internal/cluster/launch"
)

// dashboardQueries returns each panel's queries by its title, with the variables filled in as Grafana would.
func dashboardQueries() map[string][]string {
	var dashboard struct {
		Panels []struct {
			Title   string
			Targets []struct{ Expr string }
		}
	}
	Check(json.Unmarshal(Must(os.ReadFile(root+"deploy/dashboard.json")), &dashboard))
	variables := strings.NewReplacer("$namespace", ".*", "$__rate_interval", "10m")
	queries := map[string][]string{}
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries[panel.Title] = append(queries[panel.Title], variables.Replace(target.Expr))
		}
	}
	return queries
}

// prometheus is the address of one.
type prometheus string

func startPrometheus(t *testing.T, path string, c *launch.Cluster) prometheus {
	config := "global: {scrape_interval: 2s}\nscrape_configs:\n"
	for job, processes := range map[string][]*launch.Process{"splitpoint-node": c.Nodes, "splitpoint-sweeper": c.Sweepers} {
		config += fmt.Sprintf("- job_name: %s\n  static_configs:\n", job)
		for _, p := range processes {
			addr := Must(os.ReadFile(filepath.Join(p.Dir, clusterdir.MetricsFile)))
			config += fmt.Sprintf("  - targets: [%q]\n", strings.TrimSpace(string(addr)))
		}
	}
	addr := Must(launch.FreeAddrs(1))[0]
	cmd := exec.Command(path, "--config.file=config.yml", "--storage.tsdb.path=data", "--web.listen-address="+addr)
	cmd.Dir = t.TempDir()
	Check(os.WriteFile(filepath.Join(cmd.Dir, "config.yml"), []byte(config), 0o600))
	background(t, cmd)
	return prometheus(addr)
}

// total adds up the series that a query gives, and fails if there is none.
func (p prometheus) total(query string) (sum float64, err error) {
	body, err := get(http.DefaultClient, "http://"+string(p)+"/api/v1/query?query="+url.QueryEscape(query), "")
	if err != nil {
		return 0, err
	}
	var answer struct {
		Data struct{ Result []struct{ Value [2]any } }
	}
	Check(json.Unmarshal(body, &answer))
	if len(answer.Data.Result) == 0 {
		return 0, fmt.Errorf("%s gives no data", query)
	}
	for _, series := range answer.Data.Result {
		sum += Must(strconv.ParseFloat(series.Value[1].(string), 64))
	}
	return sum, nil
}

func (p prometheus) await(t *testing.T, query string, least, most float64) {
	t.Helper()
	eventually(t, func() error {
		sum, err := p.total(query)
		if err != nil || least <= sum && sum <= most {
			return err
		}
		return fmt.Errorf("%s gives %g, and not %g to %g", query, sum, least, most)
	})
}

func TestTheDashboardShowsARunningCluster(t *testing.T) {
	t.Parallel()
	path := installed(t, "prometheus")
	c := Must(launch.Start(t.Context(), launch.Options{Dir: t.TempDir(), Nodes: 3, Sweepers: 2}))
	t.Cleanup(c.Stop)
	p, panels := startPrometheus(t, path, c), dashboardQueries()
	p.await(t, "up", 5, 5) // a rate needs a sample from before the records

	recordIncident(t, c.File)
	for _, queries := range panels {
		for _, query := range queries {
			p.await(t, query, 0, math.MaxFloat64)
		}
	}
	for _, title := range []string{"Records a second", "Events swept a second", "New splits a minute", "Stored", "Free disk", "Memory"} {
		p.await(t, panels[title][0], math.SmallestNonzeroFloat64, math.MaxFloat64)
	}
	for title, want := range map[string]float64{"Nodes down": 0, "Nodes catching up": 0, "Sweepers": 2, "Rooms that have split": 2} {
		p.await(t, panels[title][0], want, want)
	}

	c.Nodes[0].Kill()
	c.Sweepers[0].Kill()
	p.await(t, panels["Nodes down"][0], 1, 1)
	p.await(t, panels["Sweepers"][0], 1, 1)
}
