package cluster

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"example.com/splitpoint/internal/base/disk"
)

// Identity is who holds a credential.
type Identity struct {
	ID   string // unique to the credential
	Name string
	Role Role
	Limits
}

// IdentityOf reads a certificate that has been verified.
func IdentityOf(cert *x509.Certificate) Identity {
	role, limits := parseUnits(cert.Subject.OrganizationalUnit)
	return Identity{ID: cert.SerialNumber.Text(16), Name: cert.Subject.CommonName, Role: role, Limits: limits}
}

// Config is all that a program needs to reach a cluster: cluster.json and its like.
type Config struct {
	Identity
	Map       *Map       // the newest when the file was written
	Authority *Authority // nil except for an admin
	Permit    *Permit    // of the first map; nil except for its nodes
	Issued    time.Time  // of a node's credential; zero if an older release has written the file

	root, cert   *x509.Certificate
	key          ed25519.PrivateKey
	foundingPath string // empty unless it was loaded from a file
}

// configFile is a Config as JSON. Roles, Limits and Nodes are there for people to read:
// what counts is in the certificate and the signed map.
type configFile struct {
	Format       int       `json:"format"`
	Roles        []string  `json:"roles"`
	Limits       Limits    `json:"limits,omitzero"`
	Nodes        []Node    `json:"nodes"`
	Map          []byte    `json:"map"`
	Root         []byte    `json:"root"`                    // DER
	Certificate  []byte    `json:"certificate"`             // DER
	Key          []byte    `json:"key"`                     // Ed25519 seed
	AuthorityKey []byte    `json:"authority_key,omitempty"` // Ed25519 seed
	Permit       *Permit   `json:"permit,omitempty"`
	Issued       time.Time `json:"issued,omitzero"`
}

const (
	configFormat  = 1
	maxConfigSize = 4 << 20
)

// Load reads a Config from a file.
func Load(path string) (*Config, error) {
	data, err := disk.ReadText(path, maxConfigSize)
	if err != nil {
		return nil, err
	}
	c, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s is no usable cluster file: %w", path, err)
	}
	c.foundingPath = foundingPath(c)
	return c, nil
}

// Parse reads what Marshal wrote.
func Parse(data []byte) (*Config, error) {
	var f configFile
	if err := json.Unmarshal(data, &f); err != nil {
		return nil, err
	}
	if f.Format != configFormat {
		return nil, fmt.Errorf("it has format %d, and this build reads %d", f.Format, configFormat)
	}
	var (
		c   Config
		err error
	)
	if c.root, err = x509.ParseCertificate(f.Root); err != nil {
		return nil, fmt.Errorf("root: %w", err)
	}
	if c.cert, err = x509.ParseCertificate(f.Certificate); err != nil {
		return nil, fmt.Errorf("certificate: %w", err)
	}
	if c.key, err = keyFor(c.cert, f.Key); err != nil {
		return nil, err
	}
	if c.Map, err = verifyMap(c.root, f.Map); err != nil {
		return nil, err
	}
	if f.AuthorityKey != nil {
		c.Authority = &Authority{cert: c.root}
		if c.Authority.key, err = keyFor(c.root, f.AuthorityKey); err != nil {
			return nil, err
		}
	}
	c.Identity, c.Permit, c.Issued = IdentityOf(c.cert), f.Permit, f.Issued
	return &c, nil
}

func keyFor(cert *x509.Certificate, seed []byte) (ed25519.PrivateKey, error) {
	if len(seed) == ed25519.SeedSize {
		if key := ed25519.NewKeyFromSeed(seed); key.Public().(ed25519.PublicKey).Equal(cert.PublicKey) {
			return key, nil
		}
	}
	return nil, errors.New("a key doesn't match its certificate")
}

// Marshal returns c as a file's content. It holds secrets.
func (c *Config) Marshal() []byte {
	f := configFile{
		Format: configFormat, Roles: c.Role.Names(), Limits: c.Limits, Nodes: c.Map.Nodes, Map: c.Map.signed,
		Root: c.root.Raw, Certificate: c.cert.Raw, Key: c.key.Seed(), Permit: c.Permit, Issued: c.Issued,
	}
	if c.Authority != nil {
		f.AuthorityKey = c.Authority.key.Seed()
	}
	data, _ := json.MarshalIndent(f, "", "  ") // strings, bytes and integers can't fail
	return append(data, '\n')
}

// WithMap returns a copy of c that starts from m.
func (c *Config) WithMap(m *Map) *Config {
	next := *c
	next.Map = m
	return &next
}

// ClusterID is the same in all files of one cluster, and in no other's.
func (c *Config) ClusterID() string { return fmt.Sprintf("%.16x", sha256.Sum256(c.root.Raw)) }

// SameCluster reports whether two Configs have one authority.
func (c *Config) SameCluster(other *Config) bool { return c.root.Equal(other.root) }

// TLS returns settings for either end of a connection on which both ends prove
// a credential of this cluster. A client adds the node's name as ServerName.
func (c *Config) TLS() *tls.Config {
	roots := x509.NewCertPool()
	roots.AddCert(c.root)
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{{Certificate: [][]byte{c.cert.Raw}, PrivateKey: c.key, Leaf: c.cert}},
		RootCAs:      roots,
		ClientCAs:    roots,
		ClientAuth:   tls.RequireAndVerifyClientCert,
	}
}
