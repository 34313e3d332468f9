package columnar

import (
	"bytes"
	"math"
	"slices"
)

const (
	// maxRecentTemplateCount bounds the templates that are tried before a field is tokenized.
	maxRecentTemplateCount = 8
	// maxRetainedTokenCount bounds the memory that a templateSet keeps from one table to the next.
	maxRetainedTokenCount = 16 << 10
)

// template is the shape of one field. It is immutable.
type template struct {
	// instructions ends with opEnd, except in numberTemplate.
	instructions []byte
	// steps has the same content as instructions, in about half as many iterations of the matcher.
	steps []step
}

// step is a literal, then an instruction, then endCount times opEnd. Its code is opLiteral if it has no instruction.
type step struct {
	literal  []byte
	code     opcode
	argument byte
	endCount uint32
}

var (
	numberTemplate = &template{instructions: []byte{byte(opNumber), 0}}
	// opaqueTemplate matches every field.
	opaqueTemplate = newTemplate([]byte{byte(opString), stringRemainder, byte(opEnd), 0})
)

// newTemplate makes no step of the opEnd that ends the field.
func newTemplate(instructions []byte) *template {
	var steps []step
	for remaining := instructions; len(remaining) > instructionBytes; {
		code, argument := opcode(remaining[0]), remaining[1]
		remaining = remaining[instructionBytes:]
		switch last := len(steps) - 1; {
		case code == opEnd:
			steps[last].endCount++
		case code == opLiteral:
			steps, remaining = append(steps, step{literal: remaining[:argument], code: code}), remaining[argument:]
		case last >= 0 && steps[last].code == opLiteral && steps[last].endCount == 0:
			steps[last].code, steps[last].argument = code, argument
		default:
			steps = append(steps, step{code: code, argument: argument})
		}
	}
	return &template{instructions: instructions, steps: steps}
}

// structure describes the fields whose tokens have the same instructions and literals. A string or a protobuf integer
// counts as a literal too, until it has had a second value. Most never do, so a template has few instructions.
type structure struct {
	// tokens has the text of each token that has been constant, and no text for the variables.
	tokens     []token
	isVariable []bool
	template   *template
}

// templateSet learns the templates for one field of the rows.
type templateSet struct {
	// recent is ordered by the time of the last use, latest first.
	recent     []*template
	structures map[string]*structure
	tokenCount int

	tokenizer tokenizer
	key       []byte
}

// learnTemplate returns a template that is expected to match data.
func (s *templateSet) learnTemplate(data []byte, format Format, references *References) *template {
	s.tokenizer = tokenizer{references: references, tokens: s.tokenizer.tokens[:0]}
	s.tokenizer.emitContent(data, format)
	tokens := s.tokenizer.tokens
	defer clear(tokens)
	s.key = s.key[:0]
	for _, t := range tokens {
		s.key = append(s.key, byte(t.code), t.argument)
		if t.code == opLiteral {
			s.key = append(s.key, t.text...)
		}
	}
	known := s.structures[string(s.key)]
	if known == nil {
		if s.structures == nil {
			s.structures = map[string]*structure{}
		}
		known = newStructure(tokens)
		s.structures[string(s.key)] = known
		s.tokenCount += len(tokens)
	}
	for index, t := range tokens {
		if t.code.hasColumn() && !known.isVariable[index] && !bytes.Equal(t.text, known.tokens[index].text) {
			known.isVariable[index], known.template = true, nil
		}
	}
	if known.template == nil {
		known.markContainers()
		known.template = known.compileTemplate()
	}
	return known.template
}

func (s *templateSet) markUsed(used *template) {
	index := slices.Index(s.recent, used)
	if index < 0 {
		index = min(len(s.recent), maxRecentTemplateCount-1)
		s.recent = append(s.recent[:index], nil)
	}
	copy(s.recent[1:], s.recent[:index])
	s.recent[0] = used
}

func newStructure(tokens []token) *structure {
	s := &structure{tokens: slices.Clone(tokens), isVariable: make([]bool, len(tokens))}
	var texts []byte
	for index, t := range tokens {
		switch t.code {
		case opEnd, opLiteral, opProtobufBytes, opCBORString, opProtobufVarint, opString:
			s.isVariable[index] = len(t.text) > math.MaxUint8
		default:
			s.isVariable[index] = true
		}
		start := len(texts)
		if !s.isVariable[index] {
			texts = append(texts, t.text...)
		}
		s.tokens[index].text = texts[start:]
	}
	return s
}

// markContainers makes variables of the tokens that begin and end a content with a variable, whose length varies.
func (s *structure) markContainers() {
	var startIndexes []int
	lastVariableIndex := -1
	for index, t := range s.tokens {
		switch {
		case t.code == opProtobufBytes || t.code == opCBORString:
			startIndexes = append(startIndexes, index)
		case t.code == opEnd:
			start := startIndexes[len(startIndexes)-1]
			startIndexes = startIndexes[:len(startIndexes)-1]
			s.isVariable[start], s.isVariable[index] = lastVariableIndex > start, lastVariableIndex > start
		case s.isVariable[index]:
			lastVariableIndex = index
		}
	}
}

func (s *structure) compileTemplate() *template {
	var instructions, literal []byte
	appendInstruction := func(code opcode, argument byte) {
		for chunk := range slices.Chunk(literal, math.MaxUint8) {
			instructions = append(append(instructions, byte(opLiteral), byte(len(chunk))), chunk...)
		}
		instructions, literal = append(instructions, byte(code), argument), literal[:0]
	}
	for index, t := range s.tokens {
		if s.isVariable[index] {
			appendInstruction(t.code, t.argument)
		} else {
			literal = append(literal, t.text...)
		}
	}
	appendInstruction(opEnd, 0)
	return newTemplate(instructions)
}
