package cluster

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"time"
)

// Authority issues a cluster's credentials and signs its maps.
type Authority struct {
	cert *x509.Certificate
	key  ed25519.PrivateKey
}

// Create makes a new cluster from its first map. It returns the admin's Config,
// which holds the authority, and each node's, in the order of first.Nodes.
// Nodes with no state are active, and zero settings get their defaults. The level is TopLevel.
func Create(first *Map) (admin *Config, nodes []*Config, err error) {
	authority, err := newAuthority()
	if err != nil {
		return nil, nil, err
	}
	m := first.Next()
	m.Version, m.Level = 1, TopLevel
	if m.Copies == 0 {
		m.Copies = DefaultCopies
	}
	if m.Retention == 0 {
		m.Retention = DefaultRetention
	}
	for i := range m.Nodes {
		n := &m.Nodes[i]
		if n.State == "" {
			n.State = Active
		}
		if err := n.Validate(); err != nil {
			return nil, nil, err
		}
		node, err := authority.Issue(n.Name, RoleNode, m)
		if err != nil {
			return nil, nil, err
		}
		n.Credential = node.ID
		nodes = append(nodes, node)
	}
	if err := authority.SignFirst(m, nodes); err != nil {
		return nil, nil, err
	}
	if admin, err = authority.Issue("admin", AnyRole&^RoleNode, m); err != nil {
		return nil, nil, err
	}
	admin.Authority = authority
	return admin, nodes, nil
}

// template is valid for all time: a wrong clock must not stop capture.
// Credentials end by revocation instead, or by their Limits.
func template(name string) *x509.Certificate {
	return &x509.Certificate{
		Subject:   pkix.Name{CommonName: name},
		NotBefore: time.Unix(0, 0),
		NotAfter:  time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC), // "no expiry" in RFC 5280
		KeyUsage:  x509.KeyUsageDigitalSignature,
	}
}

func newAuthority() (*Authority, error) {
	public, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	t := template("splitpoint cluster " + rand.Text())
	t.IsCA, t.BasicConstraintsValid, t.MaxPathLenZero = true, true, true
	t.KeyUsage |= x509.KeyUsageCertSign
	cert, err := certify(t, t, public, key)
	return &Authority{cert, key}, err
}

func certify(t, parent *x509.Certificate, subject ed25519.PublicKey, signer ed25519.PrivateKey) (*x509.Certificate, error) {
	der, err := x509.CreateCertificate(rand.Reader, t, parent, subject, signer)
	if err != nil {
		return nil, err
	}
	return x509.ParseCertificate(der)
}

// Issue makes a credential, and returns it in a Config that starts from m.
func (a *Authority) Issue(name string, role Role, m *Map) (*Config, error) {
	c, err := a.IssueLimited(name, role, Limits{}, m)
	if err == nil && role&RoleNode != 0 {
		c.Issued = time.Now().UTC().Truncate(time.Second)
	}
	return c, err
}

// IssueLimited is Issue for a credential with limits.
func (a *Authority) IssueLimited(name string, role Role, limits Limits, m *Map) (*Config, error) {
	if err := limits.check(role, m); err != nil {
		return nil, err
	}
	public, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	t := template(name)
	if role&RoleAdmin == 0 { // which no map lists
		t.SerialNumber = newSerial(m.Version)
	}
	t.Subject.OrganizationalUnit = unitsOf(role, limits)
	t.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
	if role&RoleNode != 0 {
		t.ExtKeyUsage = append(t.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
		t.DNSNames = []string{name}
	}
	cert, err := certify(t, a.cert, public, a.key)
	if err != nil {
		return nil, err
	}
	return &Config{Identity: IdentityOf(cert), Map: m, root: a.cert, cert: cert, key: key}, nil
}

// A signed map is
//
//	| format: 2 | version: 8, big-endian | the Map as JSON | Ed25519 signature of all before: 64 |
//
// The version stands in front so that a map already known costs no verifying.
// Certificates, which the same key signs, start with 0x30, which no format may be.
// Format 1 has no Credentials, nothing Erased, and no node that is Leaving.
const (
	mapFormat    = 2
	mapHeaderLen = 9
)

// Sign validates m and makes it final. Two maps of one version must never be
// signed: package membership has the nodes choose one first.
func (a *Authority) Sign(m *Map) error {
	if err := m.Validate(); err != nil {
		return err
	}
	message, err := m.message()
	if err != nil {
		return err
	}
	m.signed = append(message, ed25519.Sign(a.key, message)...)
	return nil
}

// message returns a signed map without its signature.
func (m *Map) message() ([]byte, error) {
	body, err := json.Marshal(m)
	return append(binary.BigEndian.AppendUint64([]byte{mapFormat}, m.Version), body...), err
}

// SignFirst signs a map that nobody has seen yet, and gives its nodes their permit.
func (a *Authority) SignFirst(m *Map, nodes []*Config) error {
	if err := a.Sign(m); err != nil {
		return err
	}
	permit, err := a.Permit(m)
	for _, node := range nodes {
		node.Permit = permit
	}
	return err
}

// CheckSize refuses a map that no connection could pass on, and that would so cut off whoever has it.
func (m *Map) CheckSize() error {
	body, err := json.Marshal(m)
	if size := mapHeaderLen + len(body) + ed25519.SignatureSize; err == nil && size > MaxMapBytes {
		err = fmt.Errorf("the cluster's map would have %d bytes, and the limit is %d: revoke the credentials that are no longer used", size, MaxMapBytes)
	}
	return err
}

// Signed returns m as it is sent and stored. The caller must not change it.
func (m *Map) Signed() []byte { return m.signed }

func claimedVersion(signed []byte) (uint64, error) {
	if len(signed) < mapHeaderLen+ed25519.SignatureSize {
		return 0, errors.New("the cluster map is cut short")
	}
	if signed[0] < 1 || signed[0] > mapFormat {
		return 0, fmt.Errorf("the cluster map has format %d, and this build reads up to %d", signed[0], mapFormat)
	}
	return binary.BigEndian.Uint64(signed[1:]), nil
}

func verifyMap(root *x509.Certificate, signed []byte) (*Map, error) {
	if _, err := claimedVersion(signed); err != nil {
		return nil, err
	}
	end := len(signed) - ed25519.SignatureSize
	if public, ok := root.PublicKey.(ed25519.PublicKey); !ok || !ed25519.Verify(public, signed[:end], signed[end:]) {
		return nil, errors.New("the cluster map isn't signed by this cluster's authority")
	}
	m := &Map{signed: signed}
	if err := json.Unmarshal(signed[mapHeaderLen:end], m); err != nil {
		return nil, fmt.Errorf("the cluster map: %w", err)
	}
	return m, m.Validate()
}
