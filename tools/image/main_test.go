package main

import (
	"archive/tar"
	"bytes"
	"crypto/x509"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/validate"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// build compiles a program that does nothing.
func build(t *testing.T, goos, goarch string) string {
	program := filepath.Join(t.TempDir(), "program")
	cmd := exec.Command("go", "build", "-o", program, "testdata/nothing.go")
	cmd.Env = append(os.Environ(), "CGO_ENABLED=0", "GOOS="+goos, "GOARCH="+goarch)
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return program
}

func written(t *testing.T, programs ...string) v1.ImageIndex {
	dir := t.TempDir()
	if err := (release{version: "v1"}).write(dir, programs); err != nil {
		t.Fatal(err)
	}
	return must(layout.ImageIndexFromPath(dir))
}

func filesOf(image v1.Image) map[string][]byte {
	files := map[string][]byte{}
	for archive := tar.NewReader(mutate.Extract(image)); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return files
		}
		files["/"+must(header, err).Name] = must(io.ReadAll(archive))
	}
}

func TestEachPlatformStartsItsOwnProgram(t *testing.T) {
	programs := map[string]string{"amd64": build(t, "linux", "amd64"), "arm64": build(t, "linux", "arm64")}
	top := written(t, programs["amd64"], programs["arm64"])
	if err := validate.Index(top); err != nil {
		t.Fatal(err)
	}
	if again := written(t, programs["amd64"], programs["arm64"]); must(again.Digest()) != must(top.Digest()) {
		t.Error("the same programs gave another digest")
	}
	platforms := must(top.ImageIndex(must(top.IndexManifest()).Manifests[0].Digest))
	entries := must(platforms.IndexManifest()).Manifests
	if len(entries) != len(programs) {
		t.Fatalf("the platforms are %v", entries)
	}
	for _, entry := range entries {
		image := must(platforms.Image(entry.Digest))
		config, files := must(image.ConfigFile()).Config, filesOf(image)
		started := strings.TrimPrefix(config.Env[0], "PATH=") + "/" + config.Entrypoint[0]
		if !bytes.Equal(files[started], must(os.ReadFile(programs[entry.Platform.Architecture]))) {
			t.Errorf("%s isn't the program for %s", started, entry.Platform)
		}
		if !x509.NewCertPool().AppendCertsFromPEM(files["/etc/ssl/cert.pem"]) {
			t.Errorf("%s has no root certificates", entry.Platform)
		}
	}
}

func TestAProgramForAnotherSystemIsRefused(t *testing.T) {
	err := release{version: "v1"}.write(t.TempDir(), []string{build(t, "darwin", "arm64")})
	if err == nil || !strings.Contains(err.Error(), "GOOS=linux") {
		t.Errorf("got %v", err)
	}
}
