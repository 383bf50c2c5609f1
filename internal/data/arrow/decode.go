package arrow

import (
	"bytes"
	"encoding/base64"
	"errors"

	flatbuffers "github.com/google/flatbuffers/go"
)

var errDamaged = errors.New("the Arrow schema is damaged")

// Decode returns the fields of the schema in a footer's entry.
func Decode(text string) (fields []Field, err error) {
	data, err := base64.StdEncoding.DecodeString(text)
	if err != nil {
		return nil, errDamaged
	}
	// The library checks no offset, and leaves a bad one to Go's bounds checks.
	defer func() {
		if recover() != nil {
			fields, err = nil, errDamaged
		}
	}()
	data = bytes.TrimPrefix(data, []byte(continuation))[4:] // after the length
	d := &decoder{room: len(data) / 4}
	message := flatTable{flatbuffers.Table{Bytes: data, Pos: flatbuffers.GetUOffsetT(data)}}
	schema, ok := message.child(messageHeader)
	if !ok || message.number(messageKind, param{bytes: 1}) != kindSchema {
		return nil, errDamaged
	}
	return d.fields(schema, schemaFields), nil
}

type decoder struct {
	// room is how many more tables the data can hold. Without that limit, damaged
	// offsets that form a cycle would make decoding go on for ever.
	room int
}

func (d *decoder) fields(parent flatTable, slot int) (fields []Field) {
	for _, t := range d.list(parent, slot) {
		f := Field{Name: t.text(fieldName), Nullable: t.number(fieldNullable, param{bytes: 1}) != 0, Children: d.fields(t, fieldChildren)}
		f.Type = t.typeAt(fieldType, ID(t.number(fieldTypeID, param{bytes: 1})))
		if dictionary, ok := t.child(fieldDictionary); ok {
			f.Index, f.Ordered = Type{ID: Int, Params: [3]int32{32, 1}}, dictionary.number(dictionaryOrdered, param{bytes: 1}) != 0
			if _, stated := dictionary.child(dictionaryIndex); stated {
				f.Index = dictionary.typeAt(dictionaryIndex, Int)
			}
		}
		for _, entry := range d.list(t, fieldMetadata) {
			if f.Metadata == nil {
				f.Metadata = map[string]string{}
			}
			f.Metadata[entry.text(entryKey)] = entry.text(entryValue)
		}
		fields = append(fields, f)
	}
	return fields
}

func (d *decoder) list(t flatTable, slot int) (tables []flatTable) {
	at := t.offset(slot)
	if at == 0 {
		return nil
	}
	d.room -= t.VectorLen(at)
	if d.room < 0 {
		panic(errDamaged)
	}
	for i := range flatbuffers.UOffsetT(t.VectorLen(at)) {
		tables = append(tables, t.follow(t.Vector(at)+i*flatbuffers.SizeUOffsetT))
	}
	return tables
}

type flatTable struct{ flatbuffers.Table }

// offset returns where a slot's value is within t, or 0 if it is left out.
func (t flatTable) offset(slot int) flatbuffers.UOffsetT {
	return flatbuffers.UOffsetT(t.Offset(flatbuffers.VOffsetT((flatbuffers.VtableMetadataFields + slot) * flatbuffers.SizeVOffsetT)))
}

func (t flatTable) follow(at flatbuffers.UOffsetT) flatTable {
	return flatTable{flatbuffers.Table{Bytes: t.Bytes, Pos: t.Indirect(at)}}
}

func (t flatTable) child(slot int) (_ flatTable, ok bool) {
	at := t.offset(slot)
	if at == 0 {
		return flatTable{}, false
	}
	return t.follow(t.Pos + at), true
}

func (t flatTable) text(slot int) string {
	at := t.offset(slot)
	if at == 0 {
		return ""
	}
	return string(t.ByteVector(t.Pos + at))
}

func (t flatTable) number(slot int, p param) int32 {
	switch at := t.offset(slot); {
	case at == 0:
		return p.fallback
	case p.bytes == 1:
		return int32(t.GetByte(t.Pos + at))
	case p.bytes == 2:
		return int32(t.GetInt16(t.Pos + at))
	default:
		return t.GetInt32(t.Pos + at)
	}
}

func (t flatTable) typeAt(slot int, id ID) Type {
	result := Type{ID: id}
	details, ok := t.child(slot)
	if !ok {
		panic(errDamaged)
	}
	for i, p := range params[id] {
		result.Params[i] = details.number(i, p)
	}
	if id == Timestamp {
		result.Zone = details.text(timestampZone)
	}
	return result
}
