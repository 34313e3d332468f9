package readingcheck

import (
	"bytes"
	"cmp"
	"debug/elf"
	"fmt"
	"go/token"
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/program/worker/protocol"
)

// No replay shows into which Go field a worker of protocol 1 decodes a member, so the struct tags of the two executables
// are compared. It is unknown which type decodes a recorded object, so every pair of types that could counts.

// taggedField is an exported field with the name of the member that it decodes.
type taggedField struct{ goName, memberName string }

// taggedStruct is sorted by goName.
type taggedStruct []taggedField

// tagChange is a pair of structs in which fields with equal Go names decode different members.
type tagChange struct {
	source, target taggedStruct
	// fields has the source's and the target's version of each such field.
	fields [][2]taggedField
}

// TagChanges holds the differences between the struct tags of two executables. The zero value has none.
type TagChanges struct {
	// Protocol 1 prefers a cbor tag to a json tag, except in a reply.
	replyChanges, payloadChanges []tagChange
}

// FindTagChanges compares two executables. It finds nothing if one is a script, whose types are not in the file.
func FindTagChanges(sourceExecutable, targetExecutable []byte) (TagChanges, error) {
	if !bytes.HasPrefix(sourceExecutable, []byte(elf.ELFMAG)) || !bytes.HasPrefix(targetExecutable, []byte(elf.ELFMAG)) {
		return TagChanges{}, nil
	}
	source, sourceErr := readStructTypes(sourceExecutable)
	target, targetErr := readStructTypes(targetExecutable)
	return compareTypes(source, target), cmp.Or(sourceErr, targetErr)
}

func compareTypes(source, target [][]declaredField) TagChanges {
	compareTags := func(tagKey string) []tagChange {
		return compareStructs(listTaggedStructs(source, tagKey), listTaggedStructs(target, tagKey))
	}
	jsonChanges := compareTags("json")
	return TagChanges{jsonChanges, slices.Concat(jsonChanges, compareTags("cbor"))}
}

// listTaggedStructs returns a sorted set.
func listTaggedStructs(declared [][]declaredField, tagKey string) (structs []taggedStruct) {
	for _, fields := range declared {
		var tagged taggedStruct
		for _, field := range fields {
			name, _, _ := strings.Cut(cmp.Or(field.tag.Get(tagKey), field.tag.Get("json")), ",")
			// The tags of generated messages follow from their Go names, and the SDK has many of those.
			if token.IsExported(field.name) && field.tag.Get("protobuf") == "" {
				tagged = append(tagged, taggedField{field.name, cmp.Or(name, field.name)})
			}
		}
		slices.SortFunc(tagged, compareTaggedFields)
		structs = append(structs, tagged)
	}
	slices.SortFunc(structs, compareTaggedStructs)
	return slices.CompactFunc(structs, slices.Equal)
}

func compareTaggedFields(a, b taggedField) int {
	return cmp.Or(cmp.Compare(a.goName, b.goName), cmp.Compare(a.memberName, b.memberName))
}

func compareTaggedStructs(a, b taggedStruct) int {
	return slices.CompareFunc(a, b, compareTaggedFields)
}

// compareStructs pairs a removed struct with an added one if one tag differs. A struct that both executables have is
// probably still in use, so it is paired with a removed or added one only if the two swap tags.
func compareStructs(sources, targets []taggedStruct) (changes []tagChange) {
	targetsByGoName := map[string][]int{}
	for index, target := range targets {
		for _, field := range target {
			targetsByGoName[field.goName] = append(targetsByGoName[field.goName], index)
		}
	}
	extensions := listExtensions(sources, targets)
	for _, source := range sources {
		var indexes []int
		for _, field := range source {
			indexes = append(indexes, targetsByGoName[field.goName]...)
		}
		slices.Sort(indexes)
		_, isSourceKept := slices.BinarySearchFunc(targets, source, compareTaggedStructs)
		for _, index := range slices.Compact(indexes) {
			change := newTagChange(source, targets[index])
			if len(change.fields) == 0 || change.isExplainedBy(extensions) {
				continue
			}
			_, isTargetOld := slices.BinarySearchFunc(sources, change.target, compareTaggedStructs)
			if !isSourceKept && !isTargetOld || isSourceKept != isTargetOld && slices.ContainsFunc(change.fields, change.isSwap) {
				changes = append(changes, change)
			}
		}
	}
	return changes
}

// structExtension is a removed struct, and an added one that has all its fields with the same tags.
type structExtension struct{ source, target taggedStruct }

func listExtensions(sources, targets []taggedStruct) (extensions []structExtension) {
	added := subtractStructs(targets, sources)
	for _, source := range subtractStructs(sources, targets) {
		for _, target := range added {
			if !slices.ContainsFunc(source, func(field taggedField) bool { return !slices.Contains(target, field) }) {
				extensions = append(extensions, structExtension{source, target})
			}
		}
	}
	return extensions
}

func subtractStructs(structs, excluded []taggedStruct) []taggedStruct {
	return slices.DeleteFunc(slices.Clone(structs), func(tagged taggedStruct) bool {
		_, exists := slices.BinarySearchFunc(excluded, tagged, compareTaggedStructs)
		return exists
	})
}

// isExplainedBy reports whether c pairs two different types that have only gained fields: c.source has an extension,
// and c.target extends a struct that already had each tag in which it differs.
func (c tagChange) isExplainedBy(extensions []structExtension) bool {
	return slices.ContainsFunc(extensions, func(e structExtension) bool { return slices.Equal(e.source, c.source) }) &&
		slices.ContainsFunc(extensions, func(e structExtension) bool {
			return slices.Equal(e.target, c.target) &&
				!slices.ContainsFunc(c.fields, func(pair [2]taggedField) bool { return !slices.Contains(e.source, pair[1]) })
		})
}

func newTagChange(source, target taggedStruct) tagChange {
	change := tagChange{source: source, target: target}
	for _, field := range source {
		index, exists := slices.BinarySearchFunc(target, field, compareGoNames)
		if exists && !strings.EqualFold(field.memberName, target[index].memberName) {
			change.fields = append(change.fields, [2]taggedField{field, target[index]})
		}
	}
	return change
}

func (s taggedStruct) decodesMember(name string) bool {
	return slices.ContainsFunc(s, func(field taggedField) bool { return strings.EqualFold(field.memberName, name) })
}

func (c tagChange) isSwap(fields [2]taggedField) bool {
	return c.target.decodesMember(fields[0].memberName) && c.source.decodesMember(fields[1].memberName)
}

func compareGoNames(a, b taggedField) int { return cmp.Compare(a.goName, b.goName) }

// CheckTask returns the reason to refuse the migration of the transaction that task replays, or "".
func (c TagChanges) CheckTask(task *programpb.Task) (reason string) {
	if len(c.payloadChanges) == 0 {
		return ""
	}
	for _, value := range protocol.ListValues(task) {
		changes := c.payloadChanges
		if value.IsReply {
			changes = c.replyChanges
		}
		for _, hasMember := range value.ListMemberSets() {
			for _, change := range changes {
				if fields, isAffected := change.findAffectedField(hasMember); isAffected {
					return fmt.Sprintf("the program may read a recorded value differently: the Go field %s had the name %q, "+
						"and would have the name %q", fields[0].goName, fields[0].memberName, fields[1].memberName)
				}
			}
		}
	}
	return ""
}

// findAffectedField returns a field that gets another value if the two structs decode an object with those members.
func (c tagChange) findAffectedField(hasMember func(name string) bool) (fields [2]taggedField, isAffected bool) {
	isRecorded := func(field taggedField) bool { return hasMember(field.memberName) }
	index := slices.IndexFunc(c.fields, func(pair [2]taggedField) bool { return isRecorded(pair[0]) || isRecorded(pair[1]) })
	if index < 0 {
		return fields, false
	}
	// Structs with other Go fields are versions of one type only if the target decodes what the source does. The probes
	// refuse a target that does not.
	isLost := func(field taggedField) bool { return isRecorded(field) && !c.target.decodesMember(field.memberName) }
	return c.fields[index], slices.CompareFunc(c.source, c.target, compareGoNames) == 0 ||
		slices.ContainsFunc(c.source, isRecorded) && !slices.ContainsFunc(c.source, isLost)
}
