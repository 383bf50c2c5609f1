// Package identity says who may talk to whom.
//
// A deployment has one secret, which its services hold and its workers never
// see. The secret is the seed of an Ed25519 key that signs every certificate.
// A worker's certificate names its job, rank and incarnation; a service's
// names its role. Within a job no clock matters: a certificate stops counting once
// its rank has a higher incarnation. The services that jobs share do not learn of
// that, or of a job's end, so they check the certificate's expiry instead.
package identity

import (
	"cmp"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"errors"
	"fmt"
	"math/big"
	"os"
	"time"

	"lockstep/internal/proto/wire"
)

// SecretVariable is the environment variable that holds the secret.
const SecretVariable = "LOCKSTEP_SECRET"

// secretSize is the bytes of a secret, which is written in hex. Anyone can get a service's
// certificate and try guesses against it offline, so words that a person chose will not do.
const secretSize = 32

// Role is what a process is for.
type Role string

// The roles.
const (
	Applicant   Role = "applicant" // a worker that has a ticket and no rank yet
	Pass        Role = "pass"      // the same to a relay, which lets it call its job's coordinator and do nothing else
	Worker      Role = "worker"
	Coordinator Role = "coordinator"
	Rendezvous  Role = "rendezvous"
	Relay       Role = "relay"
)

// Name is what a certificate says.
type Name struct {
	Role Role
	// Version is the wire.Version of its owner. Sign fills it in.
	Version int

	// The remaining fields are set only for a worker. Job is as wire.Job.In gives it, and Ranks is its size.
	Job     wire.Job
	Peer    wire.Peer
	Ranks   int
	Expires time.Time
}

// nameFormat is role, job, rank, incarnation, version and ranks. Every version
// must keep the first five, so that a process of another version can report the mismatch.
const nameFormat, keptFields = "%s %x %d %d %d %d", 5

// Authority signs certificates.
type Authority struct{ key ed25519.PrivateKey }

// NewSecret returns a secret for a new deployment.
func NewSecret() string { return hex.EncodeToString(randomBytes(secretSize)) }

// NewAuthority returns the authority whose key is derived from secret.
func NewAuthority(secret string) (*Authority, error) {
	if key, err := hex.DecodeString(secret); err != nil || len(key) < secretSize {
		return nil, fmt.Errorf("the secret is missing, or is not %d hex digits: set %s to the output of `openssl rand -hex %d`",
			2*secretSize, SecretVariable, secretSize)
	}
	seed := sha256.Sum256([]byte("lockstep authority " + secret))
	return &Authority{ed25519.NewKeyFromSeed(seed[:])}, nil
}

// FromEnvironment returns the authority of the secret in SecretVariable.
func FromEnvironment() (*Authority, error) { return NewAuthority(os.Getenv(SecretVariable)) }

// Root returns the key that checks a's signatures.
func (a *Authority) Root() ed25519.PublicKey { return a.key.Public().(ed25519.PublicKey) }

// Token returns a value that only holders of the secret can work out from text.
func (a *Authority) Token(text string) []byte {
	mac := hmac.New(sha256.New, a.key.Seed())
	mac.Write([]byte(text))
	return mac.Sum(nil)
}

// Sign returns a certificate that gives name to the holder of key.
func (a *Authority) Sign(name Name, key ed25519.PublicKey) ([]byte, error) {
	subject := fmt.Sprintf(nameFormat, name.Role, uint64(name.Job), name.Peer.Rank, name.Peer.Incarnation,
		cmp.Or(name.Version, wire.Version), name.Ranks)
	template := &x509.Certificate{SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: subject}, NotAfter: name.Expires}
	return x509.CreateCertificate(rand.Reader, template, &x509.Certificate{}, key, a.key)
}

// Issue returns a credential for name with a new key.
func (a *Authority) Issue(name Name) (*Credential, error) {
	key := NewKey()
	certificate, err := a.Sign(name, key.Public().(ed25519.PublicKey))
	return &Credential{Name: name, Root: a.Root(), Key: key, Certificate: certificate}, err
}

// NewKey returns a new private key.
func NewKey() ed25519.PrivateKey { return ed25519.NewKeyFromSeed(randomBytes(ed25519.SeedSize)) }

func randomBytes(n int) []byte {
	b := make([]byte, n)
	rand.Read(b)
	return b
}

// NewApplicant returns the credential of a worker that has no rank yet. Its
// certificate is signed by itself, so a handshake proves its key and no more.
func NewApplicant(root ed25519.PublicKey) (*Credential, error) {
	credential := &Credential{Name: Name{Role: Applicant}, Root: root, Key: NewKey()}
	self := Authority{credential.Key}
	var err error
	credential.Certificate, err = self.Sign(credential.Name, self.Root())
	return credential, err
}

// ErrOtherSecret fails a handshake whose other end has a certificate of another deployment.
var ErrOtherSecret = errors.New("the certificate is not of this deployment")

// Credential proves a name to others and checks theirs.
type Credential struct {
	Name        Name
	Root        ed25519.PublicKey
	Key         ed25519.PrivateKey
	Certificate []byte
}

// TLS returns a configuration for either end of a connection. The handshake
// fails unless the other end has a certificate of this deployment and accept
// returns nil for its name.
func (c *Credential) TLS(accept func(Name) error) *tls.Config {
	return c.TLSKnowing(func(Name, Fingerprint) bool { return false }, accept)
}

// Fingerprint is a hash that identifies one certificate.
type Fingerprint [16]byte

// FingerprintOf returns the fingerprint of the other end's certificate, which
// must exist.
func FingerprintOf(state tls.ConnectionState) Fingerprint {
	sum := sha256.Sum256(state.PeerCertificates[0].Raw)
	return Fingerprint(sum[:])
}

// TLSKnowing is like TLS, but saves time by not verifying a certificate's signature
// if known reports that a service of the deployment has verified it already.
func (c *Credential) TLSKnowing(known func(Name, Fingerprint) bool, accept func(Name) error) *tls.Config {
	config := &tls.Config{
		MinVersion:             tls.VersionTLS13,
		CurvePreferences:       []tls.CurveID{tls.X25519},
		SessionTicketsDisabled: true,
		ClientAuth:             tls.RequireAnyClientCert,
		// There are no host names to check; VerifyConnection checks ours.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			name, err := NameOf(state)
			if err != nil {
				return err
			}
			if known(name, FingerprintOf(state)) {
				return accept(name)
			}
			leaf := state.PeerCertificates[0]
			if len(c.Root) != ed25519.PublicKeySize || !ed25519.Verify(c.Root, leaf.RawTBSCertificate, leaf.Signature) {
				return ErrOtherSecret
			}
			return accept(name)
		},
	}
	if c.Certificate != nil {
		config.Certificates = []tls.Certificate{{Certificate: [][]byte{c.Certificate}, PrivateKey: c.Key}}
	}
	return config
}

// Only returns a check for TLS that accepts one role.
func Only(role Role) func(Name) error {
	return func(n Name) error {
		if n.Role != role {
			return fmt.Errorf("the other end is a %s, not a %s", n.Role, role)
		}
		return nil
	}
}

// Refusal is why two processes of one deployment cannot work together. Trying
// again does not help.
type Refusal string

func (r Refusal) Error() string { return string(r) }

// CheckVersion returns a Refusal unless n's version is this process's.
func (n Name) CheckVersion() error {
	if n.Version == wire.Version {
		return nil
	}
	return Refusal(fmt.Sprintf("the %s speaks version %d of Lockstep's protocol, and version %d is needed: "+
		"run the services, the coordinator and the worker function from the same release", n.Role, n.Version, wire.Version))
}

// Compatible is like Only, and also refuses another version of the protocol.
func Compatible(role Role) func(Name) error {
	return func(n Name) error { return cmp.Or(Only(role)(n), n.CheckVersion()) }
}

// NameOf returns the name of the other end of a connection.
func NameOf(state tls.ConnectionState) (Name, error) {
	var n Name
	if len(state.PeerCertificates) == 0 {
		return n, errors.New("the other end has no certificate")
	}
	leaf := state.PeerCertificates[0]
	subject := leaf.Subject.CommonName
	fields, err := fmt.Sscanf(subject, nameFormat, &n.Role, &n.Job, &n.Peer.Rank, &n.Peer.Incarnation, &n.Version, &n.Ranks)
	if fields < keptFields {
		return n, fmt.Errorf("the certificate's name %q is not one of ours: %w", subject, err)
	}
	n.Expires = leaf.NotAfter
	return n, nil
}
