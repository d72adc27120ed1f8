// Image writes static Linux builds of splitpoint as one container image for all their
// architectures, in the OCI layout. It needs no daemon, registry or base image, and the
// same programs give the same digest.
//
//	image -out DIR -version VERSION -license FILE PROGRAM...
package main

import (
	"archive/tar"
	"bytes"
	"debug/buildinfo"
	"encoding/pem"
	"flag"
	"fmt"
	"io"
	"log"
	"os"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/google/go-containerregistry/pkg/v1/types"
	"golang.org/x/crypto/x509roots/fallback/bundle"
)

func main() {
	log.SetFlags(0)
	out := flag.String("out", "", "write the layout to `DIR`")
	version := flag.String("version", "", "the image's `TAG`")
	license := flag.String("license", "", "the licence's `FILE`")
	flag.Parse()
	if *out == "" || *version == "" || flag.NArg() == 0 {
		log.Fatal("usage: image -out DIR -version VERSION -license FILE PROGRAM...")
	}
	text, err := os.ReadFile(*license)
	if err != nil {
		log.Fatal("-license: ", err)
	}
	if err := (release{version: *version, license: text}).write(*out, flag.Args()); err != nil {
		log.Fatal(err)
	}
}

// release is what the images of all architectures share.
type release struct {
	version string
	license []byte
}

func (r release) write(dir string, programs []string) error {
	var platforms v1.ImageIndex = empty.Index
	for _, program := range programs {
		platform, err := platformOf(program)
		if err != nil {
			return err
		}
		image, err := r.image(program, platform)
		if err != nil {
			return err
		}
		platforms = mutate.AppendManifests(platforms, mutate.IndexAddendum{Add: image, Descriptor: v1.Descriptor{Platform: platform}})
	}
	// Tools take each entry of a layout's own index for a separate image, so the platforms lie one level down.
	tag := v1.Descriptor{Annotations: map[string]string{"org.opencontainers.image.ref.name": r.version}}
	_, err := layout.Write(dir, mutate.AppendManifests(empty.Index, mutate.IndexAddendum{Add: platforms, Descriptor: tag}))
	return err
}

// platformOf refuses a program that might not start in an image with no C library.
func platformOf(program string) (*v1.Platform, error) {
	info, err := buildinfo.ReadFile(program)
	if err != nil {
		return nil, err
	}
	settings := map[string]string{}
	for _, setting := range info.Settings {
		settings[setting.Key] = setting.Value
	}
	if settings["GOOS"] != "linux" || settings["CGO_ENABLED"] != "0" {
		return nil, fmt.Errorf("%s must be built with GOOS=linux and CGO_ENABLED=0", program)
	}
	return &v1.Platform{OS: "linux", Architecture: settings["GOARCH"]}, nil
}

func (r release) image(program string, platform *v1.Platform) (v1.Image, error) {
	files, err := r.files(program)
	if err != nil {
		return nil, err
	}
	open := func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(files)), nil }
	layer, err := tarball.LayerFromOpener(open, tarball.WithMediaType(types.OCILayer))
	if err != nil {
		return nil, err
	}
	base := mutate.ConfigMediaType(mutate.MediaType(empty.Image, types.OCIManifestSchema1), types.OCIConfigJSON)
	base, err = mutate.ConfigFile(base, &v1.ConfigFile{
		OS:           platform.OS,
		Architecture: platform.Architecture,
		RootFS:       v1.RootFS{Type: "layers"},
		Config: v1.Config{
			Entrypoint: []string{"splitpoint"},
			Env:        []string{"PATH=/usr/local/bin"},
			User:       "65532:65532", // a number, by which Kubernetes can tell that it isn't root
			Labels:     map[string]string{"org.opencontainers.image.version": r.version},
		},
	})
	if err != nil {
		return nil, err
	}
	return mutate.AppendLayers(base, layer)
}

// files returns an image's whole file system, as a tar archive.
func (r release) files(program string) ([]byte, error) {
	code, err := os.ReadFile(program)
	if err != nil {
		return nil, err
	}
	var archive bytes.Buffer
	w := tar.NewWriter(&archive)
	for _, file := range []struct {
		name    string // a folder's ends in a slash
		mode    int64
		content []byte
	}{
		{"LICENSE", 0o644, r.license},
		{"etc/", 0o755, nil},
		{"etc/ssl/", 0o755, nil},
		{"etc/ssl/cert.pem", 0o644, publicRoots()},
		{"tmp/", 0o1777, nil},
		{"usr/", 0o755, nil},
		{"usr/local/", 0o755, nil},
		{"usr/local/bin/", 0o755, nil},
		{"usr/local/bin/splitpoint", 0o755, code},
	} {
		if err := w.WriteHeader(&tar.Header{Name: file.name, Mode: file.mode, Size: int64(len(file.content))}); err != nil {
			return nil, err
		}
		if _, err := w.Write(file.content); err != nil {
			return nil, err
		}
	}
	err = w.Close()
	return archive.Bytes(), err
}

// publicRoots returns Mozilla's root certificates as PEM, for webhooks over HTTPS.
func publicRoots() []byte {
	var roots []byte
	for root := range bundle.Roots() {
		if root.Constraint == nil { // PEM can't say that a root is only partly trusted
			roots = append(roots, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: root.Certificate})...)
		}
	}
	return roots
}
