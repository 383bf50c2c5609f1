package joblog

import (
	"bytes"
	"encoding/gob"
	"encoding/json"
	"maps"
	"reflect"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"time"

	"lockstep/internal/proto/wire"
	"lockstep/internal/report"
)

// A program is handed its last plan, by the coordinator that logged it or by one that has read
// the log. To give it the same either way, it always gets the plan as the log has it.
// The exception is a note that the log cannot keep whole: see lost.go.

// ForLog returns a program's plan as the log keeps it. It shares no memory with p, except for a note that cannot be copied.
func (p *Plan) ForLog() (*Plan, error) {
	notes, err := storeNotes(p.Notes)
	if err != nil {
		return nil, err
	}
	kept := p.clone()
	for name, note := range notes {
		kept.Notes[name] = note
	}
	if kept.printsLostPart() {
		return nil, ErrLostNote
	}
	return kept, nil
}

// AsLogged returns a copy of p for the program, with its notes' own types. That of nil is nil.
func (p *Plan) AsLogged() (*Plan, error) {
	if p == nil {
		return nil, nil
	}
	given, err := p.ForLog()
	if err != nil {
		return nil, err
	}
	groups := map[*noteGroup]map[string]any{}
	for name, stored := range given.Notes {
		note := stored.(storedNote)
		if _, read := groups[note.group]; !read && note.group != nil {
			all, _ := decodeNote(note.group.Exact) // If this build cannot read one of them, each comes on its own.
			groups[note.group], _ = all.(map[string]any)
		}
		if value, found := groups[note.group][name]; found && len(note.given) == 0 && agrees(value, note.plain) {
			given.Notes[name] = value
		} else {
			given.Notes[name] = note.withType()
		}
	}
	return given, nil
}

// clone copies all but the notes. What is empty becomes nil, as it does in the log.
func (p *Plan) clone() *Plan {
	c := *p
	c.Label = strings.Clone(p.Label) // It may be a lost part of a note.
	c.Common, c.State, c.Shares, c.Notes = append([]byte(nil), p.Common...), append([]byte(nil), p.State...), nil, nil
	for _, share := range p.Shares {
		c.Shares = append(c.Shares, bytes.Clone(share))
	}
	if len(p.Notes) > 0 {
		c.Notes = map[string]any{}
	}
	return &c
}

// storedPlan is a plan in the log.
type storedPlan struct {
	planFields
	Notes report.Notes `json:"notes,omitempty"`
	// ExactNotes has each note that JSON would change, as it makes a float64 of an int.
	ExactNotes map[string][]byte `json:"exact_notes,omitempty"`
	// NoteGroups has the notes that share memory with each other once more.
	NoteGroups []noteGroup `json:"note_groups,omitempty"`
	// TypedNotes are the gobs that an earlier release wrote instead. A program with a Version resumes that release's jobs.
	TypedNotes map[string][]byte `json:"typed_notes,omitempty"`
}

// noteGroup is one walk through notes that share memory.
type noteGroup struct {
	// Names are escaped and sorted.
	Names []string `json:"names"`
	Exact []byte   `json:"exact"`
}

// storedNote is a note as the log keeps it. It gets its type only for the program that
// wrote it: whoever else reads a log must not make values of the types that it names.
type storedNote struct {
	plain        any
	exact, typed []byte
	group        *noteGroup
	// given holds the program's own value if no copy of it can be whole, or a copy with
	// more of its slices than the log has. Only one plan gets it, since that may change it.
	given chan any
	// walk knows where the program has the note, until that has been compared with the plan's other notes.
	walk *noteWriter
}

// storeNotes lets each note decide alone whether the next plan gets a copy of it or the note itself. No copy
// can share memory with an original, so these two kinds are grouped apart, and in the log as well.
func storeNotes(notes map[string]any) (map[string]storedNote, error) {
	stored, copies, originals := map[string]storedNote{}, map[string]*noteWriter{}, map[string]*noteWriter{}
	for name, value := range notes {
		n, err := storeNote(value)
		switch {
		case err != nil:
			return nil, err
		case n.walk == nil:
		case n.given == nil:
			copies[name] = n.walk
		case n.exact[0] != partLost && !n.walk.full: // Any other would take parts of its group with it.
			originals[name] = n.walk
		}
		n.walk = nil
		stored[name] = n
	}
	for _, walks := range append(groupsOf(copies), groupsOf(originals)...) {
		storeGroup(stored, notes, walks)
	}
	return stored, nil
}

// storeGroup adds to the stored notes of one group what they share, and their spare capacity.
func storeGroup(stored map[string]storedNote, notes map[string]any, walks map[string]*noteWriter) {
	values, group, areCopies, hasSpare := map[string]any{}, new(noteGroup), false, false
	for _, name := range slices.Sorted(maps.Keys(walks)) {
		values[name], group.Names = notes[name], append(group.Names, wire.Escape(name))
		areCopies, hasSpare = stored[name].given == nil, hasSpare || walks[name].spareBytes > 0
	}
	if len(walks) > 1 {
		all := writerForAll(walks)
		exact, whole := all.encode(values)
		if all.full || exact[0] == partLost {
			maps.DeleteFunc(walks, func(_ string, w *noteWriter) bool { return w.deep })
		}
		if len(walks) < len(values) { // The deep notes come on their own, so that none loses a part.
			for _, rest := range groupsOf(walks) {
				storeGroup(stored, notes, rest)
			}
			return
		}
		if whole || !areCopies && exact[0] != partLost {
			group.Exact = exact
		}
	}
	// The log has nothing that lies beyond a slice's length, but this process can keep it for the next plan.
	var withSpare map[string]any
	if areCopies && hasSpare {
		withSpare = copyWithSpare(values, walks)
	}
	for name := range walks {
		n := stored[name]
		if group.Exact != nil {
			n.group = group
		}
		if withSpare != nil {
			n.give(withSpare[name])
		}
		stored[name] = n
	}
}

func storeNote(value any) (n storedNote, err error) {
	if n, ok := value.(storedNote); ok {
		return n, nil
	}
	if n, ok := lostNote(value); ok {
		n.group = nil // That was its last plan's.
		return n, nil
	}
	if n.plain, err = asJSON(value); err != nil {
		return n, err
	}
	n.walk = new(noteWriter)
	exact, whole := n.walk.encode(value)
	if (!n.walk.shares || !whole) && reflect.DeepEqual(n.plain, value) {
		return n, nil
	}
	if n.exact = exact; whole {
		if copied, err := decodeNote(n.exact); err != nil || !agrees(copied, n.plain) {
			n.exact, whole = onlyType(value), false
		}
	}
	if !whole {
		n.give(value)
	}
	return n, nil
}

func (n *storedNote) give(value any) {
	n.given = make(chan any, 1)
	n.given <- value
}

func (n storedNote) MarshalJSON() ([]byte, error) { return json.Marshal(n.plain) }

// planFields is a Plan without its methods.
type planFields Plan

// registerTypes tells gob which types TypedNotes may have.
var registerTypes = sync.OnceFunc(func() {
	elements := []reflect.Type{reflect.TypeFor[any]()}
	for _, value := range []any{
		false, "", 0, int8(0), int16(0), int32(0), int64(0), uint(0), uint8(0), uint16(0), uint32(0), uint64(0),
		float32(0), 0.0, time.Duration(0), time.Time{},
	} {
		register(value)
		elements = append(elements, reflect.TypeOf(value))
	}
	for _, e := range elements {
		for _, part := range []reflect.Type{e, reflect.SliceOf(e), reflect.MapOf(reflect.TypeFor[string](), e)} {
			register(reflect.Zero(reflect.SliceOf(part)).Interface())
			for _, key := range []any{"", 0, int64(0)} {
				register(reflect.Zero(reflect.MapOf(reflect.TypeOf(key), part)).Interface())
			}
		}
	}
})

func register(value any) {
	defer func() { _ = recover() }() // The program has registered the type under another name, which serves as well.
	gob.Register(value)
}

func (p Plan) MarshalJSON() ([]byte, error) {
	stored := storedPlan{planFields: planFields(p), Notes: report.Notes{}, ExactNotes: map[string][]byte{}, TypedNotes: map[string][]byte{}}
	stored.Label = wire.Escape(p.Label)
	notes, err := storeNotes(p.Notes)
	if err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(notes)) {
		note := notes[name]
		name = wire.Escape(name)
		stored.Notes[name] = note.plain
		if note.exact != nil {
			stored.ExactNotes[name] = note.exact
		}
		if note.group != nil && note.group.Names[0] == name {
			stored.NoteGroups = append(stored.NoteGroups, *note.group)
		}
		if note.typed != nil {
			stored.TypedNotes[name] = note.typed
		}
	}
	return json.Marshal(stored)
}

func (p *Plan) UnmarshalJSON(data []byte) error {
	var stored storedPlan
	if err := json.Unmarshal(data, &stored); err != nil {
		return err
	}
	*p = Plan(stored.planFields)
	p.Label = wire.Unescape(p.Label)
	if len(stored.Notes) > 0 {
		p.Notes = map[string]any{}
	}
	groups := map[string]*noteGroup{}
	for _, group := range stored.NoteGroups {
		for _, name := range group.Names {
			groups[name] = &group
		}
	}
	for name, note := range stored.Notes {
		if exact, typed, group := stored.ExactNotes[name], stored.TypedNotes[name], groups[name]; exact != nil || typed != nil || group != nil {
			note = storedNote{plain: note, exact: exact, typed: typed, group: group}
		}
		p.Notes[wire.Unescape(name)] = note
	}
	return nil
}

func asJSON(value any) (any, error) {
	notes, err := report.NotesOf(map[string]any{"": value})
	return notes[""], err
}

// withType returns the note as it was given, as far as this process has it.
// If this build lacks its type, or has other fields in it, that is as JSON has it.
func (n storedNote) withType() any {
	select {
	case value := <-n.given:
		return value
	default:
	}
	plain, _ := asJSON(n.plain) // a copy
	if n.typed != nil {
		return fromGob(plain, n.typed)
	}
	value, err := decodeNote(n.exact)
	if err != nil {
		return plain
	}
	if agrees(value, n.plain) {
		return value
	}
	if _, whole := encodeNote(value); !whole { // Its JSON needs a part that is lost.
		return n.asLost(reflect.TypeOf(value))
	}
	return plain
}

// agrees reports whether plain is value's JSON. The report is made from the notes that are read back.
func agrees(value, plain any) bool {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { _ = recover() }() // A MarshalJSON may need a part that is lost.
	again, err := asJSON(value)
	return err == nil && reflect.DeepEqual(again, plain)
}

func fromGob(plain any, typed []byte) (value any) {
	registerTypes()
	if gob.NewDecoder(bytes.NewReader(typed)).Decode(&value) != nil || value == nil {
		return plain
	}
	if agrees(value, plain) {
		return value
	}
	// Gob does not tell what is empty from what is nil, at any depth, and JSON does.
	mended := reflect.New(reflect.TypeOf(value))
	mended.Elem().Set(reflect.ValueOf(value))
	if data, err := json.Marshal(plain); err != nil || json.Unmarshal(data, mended.Interface()) != nil || !agrees(mended.Elem().Interface(), plain) {
		return plain
	}
	return mended.Elem().Interface()
}
