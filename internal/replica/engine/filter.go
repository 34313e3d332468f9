package engine

import (
	"bytes"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

// A term is the sender or one attribute of a message, hashed together with the address. A case matches a message only
// if the message has all terms of the case. The indexes of waiters and messages use that to skip the others.

// termStorage has room for the terms of any case or message that the SDK accepts, and for the address hash.
type termStorage [limits.MaxAttributes + 2]uint64

// addressHasher computes the keys of the indexes. Collisions cost time only: the users of an index compare the
// addresses and the filters.
type addressHasher struct{ shift uint8 }

func (a addressHasher) hashAddress(address []byte) uint64 { return xxh3.Hash(address) >> a.shift }

// getCaseKey returns the result of hashAddress for the address of c.
func (a addressHasher) getCaseKey(c *selectCase) uint64 { return c.fullAddressHash >> a.shift }

func (a addressHasher) hashAttribute(addressHash uint64, attribute *programpb.Attribute) uint64 {
	return xxh3.HashStringSeed(attribute.Value, xxh3.HashStringSeed(attribute.Name, ^addressHash)) >> a.shift
}

func (a addressHasher) appendMessageTerms(terms []uint64, addressHash uint64, m *enginepb.MessageContent) []uint64 {
	if m.Sender != "" {
		terms = append(terms, xxh3.HashStringSeed(m.Sender, addressHash)>>a.shift)
	}
	for _, attribute := range m.Attributes {
		terms = append(terms, a.hashAttribute(addressHash, attribute))
	}
	return terms
}

func (a addressHasher) appendCaseTerms(terms []uint64, addressHash uint64, c *selectCase) []uint64 {
	if len(c.sender) > 0 {
		terms = append(terms, xxh3.HashSeed(c.sender, addressHash)>>a.shift)
	}
	if c.hasAttributes {
		for attribute := range c.visitAttributes {
			terms = append(terms, a.hashAttribute(addressHash, attribute))
		}
	}
	return terms
}

// matchesCase reports whether content has the address, sender and attributes that c asks for.
func matchesCase(content *enginepb.MessageContent, c *selectCase) bool {
	if !bytes.Equal(content.Address, c.address) || (len(c.sender) > 0 && string(c.sender) != content.Sender) {
		return false
	}
	return !c.hasAttributes || hasAttributes(content, *c)
}

func hasAttributes(content *enginepb.MessageContent, c selectCase) bool {
	for required := range c.visitAttributes {
		if !slices.ContainsFunc(content.Attributes, func(attribute *programpb.Attribute) bool {
			return attribute.Name == required.Name && attribute.Value == required.Value
		}) {
			return false
		}
	}
	return true
}
