package install_test

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	. "example.com/splitpoint/internal/base/expect"
)

func TestTheChartPassesLint(t *testing.T) {
	const all = "reducer.image=mine,reducer.args={--reducer-cmd,node r.js},sweeper.env[0].name=A,node.storageClass=ssd," +
		"serve.proxies={10.0.8.4},serve.publicURL=https://splits.example.com,metrics.podMonitor.enabled=true,metrics.from[0].ipBlock.cidr=10.0.9.0/24"
	output(t, exec.Command(installed(t, "helm"), "lint", "--strict", chart, "--set", required))
	output(t, exec.Command(installed(t, "helm"), "lint", "--strict", chart, "--set", required, "--set", all))
}

func wantRefusal(t *testing.T, cmd *exec.Cmd, want string) {
	t.Helper()
	out, err := cmd.CombinedOutput()
	if err == nil || !strings.Contains(string(out), want) {
		t.Errorf("%s: want a failure with %q, got %v: %s", cmd, want, err, out)
	}
}

func TestTheChartRefusesValuesThatCannotWork(t *testing.T) {
	for values, want := range map[string]string{
		"image=":                          "image",
		"zones={a,b}":                     "zones",
		"zones={a,b,b}":                   "zones",
		"zones={a,b,c;d}":                 "zones",
		"node.perZone=0":                  "perZone",
		"node.perzone=2":                  "perzone",
		"reducer.args={--reducer-cmd,x}":  "needs reducer.image",
		"metrics.podMonitor.enabled=true": "needs metrics.from",
		"zones={a,b," + strings.Repeat("c", 50) + "}": "shorten the release's name",
	} {
		wantRefusal(t, exec.Command(installed(t, "helm"), "template", release, chart, "--set", required, "--set", values), want)
	}
}

func TestServeLeavesLoopbackOnlyWithTLSOrAProxy(t *testing.T) {
	for values, isExposed := range map[string]bool{"": false, "serve.tlsSecret=pages": true, "serve.proxies={10.0.8.4}": true} {
		byKind := map[string]object{}
		for _, o := range render(t, values) {
			if o.Metadata.Name == "sp-serve" {
				byKind[o.Kind] = o
			}
		}
		_, hasService := byKind["Service"]
		args := byKind["Deployment"].Spec.Template.Spec.Containers[0].Args
		Equal(t, values+": a Service", hasService, isExposed)
		Equal(t, values+": on loopback", slices.Contains(args, "--listen=127.0.0.1:7403"), !isExposed)
	}
}

// wantIncident records a split. The sweepers must list it and serve must name it, but only to the token's holder.
func (s *site) wantIncident(t *testing.T, client *http.Client, scheme string) {
	recordIncident(t, s.path("prod/recorder.json"))
	api := scheme + "://" + s.pods["sp-serve-0"].addrs[7403] + "/api/v1/"
	token := strings.TrimSpace(string(Must(os.ReadFile(s.path("prod/token")))))
	for _, question := range []string{"incidents", "bisect?room=doc-42"} {
		eventually(t, func() error {
			answer, err := get(client, api+question, token)
			if err == nil && !strings.Contains(string(answer), `"a:4"`) {
				return fmt.Errorf("%s gives %s", question, answer)
			}
			return err
		})
	}
	_, err := get(client, api+"incidents", "")
	if err == nil || !strings.Contains(err.Error(), "401 Unauthorized") {
		t.Errorf("with no token: %v", err)
	}
}

func TestTheChartsPodsFindASplit(t *testing.T) {
	t.Parallel()
	s := install(t, "")
	s.startAll(t)
	s.wantIncident(t, http.DefaultClient, "http")
}

func TestSixNodesAndPagesOverTLS(t *testing.T) {
	t.Parallel()
	s := install(t, "node.perZone=2,serve.tlsSecret=pages,serve.publicURL=https://splits.example.com")
	lender := httptest.NewTLSServer(nil) // of a certificate for loopback, and a client that trusts it
	defer lender.Close()
	Check(os.Mkdir(s.path("secrets/pages"), 0o700))
	for name, block := range map[string]*pem.Block{
		"tls.crt": {Type: "CERTIFICATE", Bytes: lender.Certificate().Raw},
		"tls.key": {Type: "PRIVATE KEY", Bytes: Must(x509.MarshalPKCS8PrivateKey(lender.TLS.Certificates[0].PrivateKey))},
	} {
		Check(os.WriteFile(s.path("secrets/pages", name), pem.EncodeToMemory(block), 0o600))
	}
	s.startAll(t)
	s.wantIncident(t, lender.Client(), "https")
}

func TestEachOfManyNodesGetsItsFileFromASecretThatKubernetesTakes(t *testing.T) {
	s := install(t, "node.perZone=6")
	for _, secret := range Must(filepath.Glob(s.path("secrets/*"))) {
		size := 0
		for _, key := range Must(filepath.Glob(secret + "/*")) {
			size += len(Must(os.ReadFile(key)))
		}
		Equal(t, filepath.Base(secret)+" fits", size <= 1<<20, true)
	}
	for _, name := range []string{"sp-east-0", "sp-east-5"} {
		found := 0
		for _, source := range s.pods[name].spec.Volumes[0].Projected.Sources {
			found += len(Must(filepath.Glob(s.path("secrets", source.Secret.Name, name))))
		}
		Equal(t, "the files that "+name+" has", found, 1)
	}
}

// keepRecording feeds the room "load". Its stop returns once all is saved, with the number of events.
func (s *site) keepRecording(t *testing.T) (stop func() int) {
	cmd := record(t, s.path("prod/recorder.json"), nil)
	cmd.Stderr = t.Output()
	lines := Must(cmd.StdinPipe())
	Check(cmd.Start())
	total := make(chan int)
	go feed(lines, total)
	return func() int {
		events := <-total
		Equal(t, "the recorder's end", cmd.Wait(), nil)
		return events
	}
}

// feed writes events until their number is taken from total.
func feed(lines io.WriteCloser, total chan<- int) {
	defer lines.Close()
	for pos := 1; ; pos++ {
		fmt.Fprintf(lines, `{"room":"load","replica":"a","pos":%d,"id":"a:%[1]d","parents":[],"payload":{},"before":{},"after":{}}`+"\n", pos)
		select {
		case total <- pos:
			return
		case <-time.After(time.Millisecond):
		}
	}
}

func TestEachPodLosesItsVolumeUnderLoad(t *testing.T) {
	t.Parallel()
	s := install(t, "sweeper.replicas=0,serve.replicas=0")
	s.startAll(t)
	reader := s.path("prod/reader.json")
	stop := s.keepRecording(t)
	for _, p := range s.pods {
		p.kill()
		Check(os.RemoveAll(s.volume(p, "data")))
		s.start(t, p)
		eventually(t, p.probeReadiness)
		output(t, exec.Command(program, "status", "--wait", "--timeout", patience.String(), "--cluster", reader))
	}
	events := stop()
	saved := output(t, exec.Command(program, "cat", "load", "a", "--cluster", reader))
	Equal(t, "the saved events", strings.Count(saved, "\n"), events)
}
