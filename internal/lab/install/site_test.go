package install_test

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	. "example.com/splitpoint/internal/base/expect"
	"example.com/splitpoint/internal/cluster/launch"
)

const (
	chart     = root + "deploy/chart"
	release   = "sp"
	namespace = "capture"
	required  = "image=splitpoint:test,zones={east,west,north}"
)

// object has the fields of a rendered object that running it takes.
type object struct {
	Kind     string
	Metadata struct{ Name string }
	Data     struct{ Notes string }
	Spec     struct {
		Replicas    int
		ServiceName string `yaml:"serviceName"`
		Template    struct{ Spec podSpec }
	}
}

type podSpec struct {
	Containers [1]struct {
		Command, Args []string
		Mounts        []struct {
			Name    string
			Path    string `yaml:"mountPath"`
			SubPath string `yaml:"subPathExpr"`
		} `yaml:"volumeMounts"`
		Readiness struct {
			HTTP *probe `yaml:"httpGet"`
			TCP  *probe `yaml:"tcpSocket"`
		} `yaml:"readinessProbe"`
	}
	Volumes []struct {
		Name   string
		Secret struct {
			Name string `yaml:"secretName"`
		}
		Projected struct {
			Sources []struct{ Secret struct{ Name string } }
		}
	}
}

type probe struct {
	Port int
	Path string
}

// render returns the chart's objects. `helm template` leaves the notes out, so a copy of the chart puts them in a ConfigMap.
func render(t *testing.T, values string) (objects []object) {
	dir := t.TempDir()
	Check(os.CopyFS(dir, os.DirFS(chart)))
	notes := `{kind: ConfigMap, data: {notes: {{ include "splitpoint/templates/NOTES.txt" . | toJson }} } }`
	Check(os.WriteFile(filepath.Join(dir, "templates/notes.yaml"), []byte(notes), 0o600))
	text := output(t, exec.Command(installed(t, "helm"), "template", release, dir, "--namespace", namespace, "--set", required, "--set", values))
	for decoder := yaml.NewDecoder(strings.NewReader(text)); ; {
		var next object
		err := decoder.Decode(&next)
		if errors.Is(err, io.EOF) {
			return objects
		}
		objects = append(objects, Must(next, err))
	}
}

// site stands in for Kubernetes. A pod is a process, a volume or a Secret is a folder, and a pod's port is one on loopback.
type site struct {
	dir  string
	pods map[string]*pod // a Deployment's are numbered, as a StatefulSet's are
}

type pod struct {
	name  string
	spec  podSpec
	addrs map[int]string // by the port in the chart
	kill  func()
}

// shellFunctions give the notes this program, and `kubectl -n NAMESPACE create secret generic NAME --from-file=KEY=PATH...`.
const shellFunctions = `
splitpoint() { "$PROGRAM" "$@"; }
kubectl() {
	mkdir -p "secrets/$6"
	for flag in "${@:7}"; do
		IFS== read -r _ key path <<< "$flag"
		cp "$path" "secrets/$6/$key"
	done
}
`

// install renders the chart and follows its notes. It starts no pod.
func install(t *testing.T, values string) *site {
	s := &site{dir: t.TempDir(), pods: map[string]*pod{}}
	var notes string
	var hosts []string // pairs of an address in Kubernetes and one here
	for _, o := range render(t, values) {
		notes += o.Data.Notes
		for i := range o.Spec.Replicas {
			p := &pod{name: fmt.Sprint(o.Metadata.Name, "-", i), spec: o.Spec.Template.Spec, addrs: map[int]string{}}
			for offset, addr := range Must(launch.FreeAddrs(4)) {
				p.addrs[7400+offset] = addr
			}
			if o.Kind == "StatefulSet" {
				hosts = append(hosts, fmt.Sprintf("%s.%s.%s.svc:7400", p.name, o.Spec.ServiceName, namespace), p.addrs[7400])
			}
			s.pods[p.name] = p
		}
	}
	notes = strings.NewReplacer(hosts...).Replace(notes)
	if strings.Contains(notes, ".svc") {
		t.Fatalf("the notes have an address that is no pod's:\n%s", notes)
	}
	shell := exec.Command("bash", "-euc", shellFunctions+notes)
	shell.Dir, shell.Env = s.dir, append(os.Environ(), "PROGRAM="+program)
	output(t, shell)
	return s
}

func (s *site) path(parts ...string) string { return filepath.Join(s.dir, filepath.Join(parts...)) }

// volume returns the folder of one of a pod's volumes.
func (s *site) volume(p *pod, name string) string {
	for _, volume := range p.spec.Volumes {
		if volume.Name == name && volume.Secret.Name != "" {
			return s.path("secrets", volume.Secret.Name)
		}
	}
	dir := s.path("volumes", p.name, name)
	Check(os.MkdirAll(dir, 0o700))
	return dir
}

func (s *site) start(t *testing.T, p *pod) {
	container := p.spec.Containers[0]
	Equal(t, "the command", container.Command, []string{"splitpoint"})
	var pairs []string
	for _, mount := range container.Mounts {
		subPath := strings.ReplaceAll(mount.SubPath, "$(POD_NAME)", p.name)
		pairs = append(pairs, "="+mount.Path, "="+filepath.Join(s.volume(p, mount.Name), subPath))
	}
	for port, addr := range p.addrs {
		pairs = append(pairs, fmt.Sprint("=:", port), "="+addr, fmt.Sprint("=127.0.0.1:", port), "="+addr)
	}
	cmd, local := exec.Command(program), strings.NewReplacer(pairs...)
	for _, arg := range container.Args {
		cmd.Args = append(cmd.Args, local.Replace(arg))
	}
	p.kill = background(t, cmd)
}

func (s *site) startAll(t *testing.T) {
	for _, p := range s.pods {
		s.start(t, p)
	}
	for _, p := range s.pods {
		eventually(t, p.probeReadiness)
	}
}

func (p *pod) probeReadiness() error {
	switch readiness := p.spec.Containers[0].Readiness; {
	case readiness.HTTP != nil:
		_, err := get(http.DefaultClient, "http://"+p.addrs[readiness.HTTP.Port]+readiness.HTTP.Path, "")
		return err
	case readiness.TCP != nil:
		conn, err := net.Dial("tcp", p.addrs[readiness.TCP.Port])
		if err != nil {
			return err
		}
		return conn.Close()
	}
	return nil
}
