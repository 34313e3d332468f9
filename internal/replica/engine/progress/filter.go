package progress

import (
	"bytes"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

// A term is the sender or one attribute of a message, hashed together with the address. A case matches a message only
// if the message has all terms of the case. The indexes of waiters and messages use that to skip the others.

// TermStorage has room for the terms of any case or message that the SDK accepts, and for the address hash.
type TermStorage [limits.MaxAttributes + 2]uint64

// AddressHasher computes the keys of the indexes. Collisions cost time only: the users of an index compare the
// addresses and the filters.
type AddressHasher struct{ Shift uint8 }

// HashAddress returns the key of address in the indexes.
func (a AddressHasher) HashAddress(address []byte) uint64 { return xxh3.Hash(address) >> a.Shift }

// GetCaseKey returns the result of HashAddress for the address of c.
func (a AddressHasher) GetCaseKey(c *SelectCase) uint64 { return c.fullAddressHash >> a.Shift }

func (a AddressHasher) hashAttribute(addressHash uint64, attribute *programpb.Attribute) uint64 {
	return xxh3.HashStringSeed(attribute.Value, xxh3.HashStringSeed(attribute.Name, ^addressHash)) >> a.Shift
}

// AppendMessageTerms appends the terms that m has.
func (a AddressHasher) AppendMessageTerms(terms []uint64, addressHash uint64, m *enginepb.MessageContent) []uint64 {
	if m.Sender != "" {
		terms = append(terms, xxh3.HashStringSeed(m.Sender, addressHash)>>a.Shift)
	}
	for _, attribute := range m.Attributes {
		terms = append(terms, a.hashAttribute(addressHash, attribute))
	}
	return terms
}

// AppendCaseTerms appends the terms that c requires.
func (a AddressHasher) AppendCaseTerms(terms []uint64, addressHash uint64, c *SelectCase) []uint64 {
	if len(c.sender) > 0 {
		terms = append(terms, xxh3.HashSeed(c.sender, addressHash)>>a.Shift)
	}
	if c.hasAttributes {
		for attribute := range c.visitAttributes {
			terms = append(terms, a.hashAttribute(addressHash, attribute))
		}
	}
	return terms
}

// MatchesCase reports whether content has the address, sender and attributes that c asks for.
func MatchesCase(content *enginepb.MessageContent, c *SelectCase) bool {
	if !bytes.Equal(content.Address, c.Address) || (len(c.sender) > 0 && string(c.sender) != content.Sender) {
		return false
	}
	return !c.hasAttributes || hasAttributes(content, *c)
}

func hasAttributes(content *enginepb.MessageContent, c SelectCase) bool {
	for required := range c.visitAttributes {
		if !slices.ContainsFunc(content.Attributes, func(attribute *programpb.Attribute) bool {
			return attribute.Name == required.Name && attribute.Value == required.Value
		}) {
			return false
		}
	}
	return true
}

// IsTopic reports whether address is a topic key.
func IsTopic(address []byte) bool { return keyspace.GetKind(address) == keyspace.Topic }
