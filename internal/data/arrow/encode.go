package arrow

import (
	"encoding/base64"
	"encoding/binary"
	"maps"
	"slices"

	flatbuffers "github.com/google/flatbuffers/go"
)

// Encode returns a footer's entry for a schema.
func Encode(fields []Field, metadata map[string]string) string {
	e := &encoder{Builder: flatbuffers.NewBuilder(0)}
	schema := e.table(tableOffsets{schemaFields: e.fields(fields), schemaMetadata: e.metadata(metadata)}, func() {})
	e.Finish(e.table(tableOffsets{messageHeader: schema}, func() {
		e.PrependInt16Slot(messageVersion, version5, 0)
		e.PrependByteSlot(messageKind, kindSchema, 0)
	}))
	const alignment = 8
	message := e.FinishedBytes()
	padding := make([]byte, -len(message)&(alignment-1))
	head := binary.LittleEndian.AppendUint32([]byte(continuation), uint32(len(message)+len(padding)))
	return base64.StdEncoding.EncodeToString(slices.Concat(head, message, padding))
}

type encoder struct {
	*flatbuffers.Builder
	dictionaries int64
}

type offset = flatbuffers.UOffsetT

// tableOffsets are what a table refers to. Zero leaves a slot out.
type tableOffsets [fieldMetadata + 1]offset

// table writes a table of references, and of the numbers that addNumbers adds.
func (e *encoder) table(references tableOffsets, addNumbers func()) offset {
	e.StartObject(len(references))
	for slot, reference := range references {
		e.PrependUOffsetTSlot(slot, reference, 0)
	}
	addNumbers()
	return e.EndObject()
}

func (e *encoder) fields(fields []Field) offset {
	var tables []offset
	for _, f := range fields {
		references := tableOffsets{
			fieldName: e.CreateString(f.Name), fieldType: e.typeOf(f.Type),
			fieldChildren: e.fields(f.Children), fieldMetadata: e.metadata(f.Metadata),
		}
		if f.Index.ID == Int {
			references[fieldDictionary] = e.table(tableOffsets{dictionaryIndex: e.typeOf(f.Index)}, func() {
				e.PrependInt64Slot(dictionaryID, e.dictionaries, 0)
			})
			e.dictionaries++
		}
		tables = append(tables, e.table(references, func() {
			e.PrependBoolSlot(fieldNullable, f.Nullable, false)
			e.PrependByteSlot(fieldTypeID, byte(f.Type.ID), 0)
		}))
	}
	return e.CreateVectorOfTables(tables)
}

func (e *encoder) typeOf(t Type) offset {
	var references tableOffsets
	if t.Zone != "" {
		references[timestampZone] = e.CreateString(t.Zone)
	}
	return e.table(references, func() {
		for i, p := range params[t.ID] {
			switch p.bytes {
			case 1:
				e.PrependByteSlot(i, byte(t.Params[i]), byte(p.fallback))
			case 2:
				e.PrependInt16Slot(i, int16(t.Params[i]), int16(p.fallback))
			default:
				e.PrependInt32Slot(i, t.Params[i], p.fallback)
			}
		}
	})
}

func (e *encoder) metadata(entries map[string]string) offset {
	if len(entries) == 0 {
		return 0
	}
	var tables []offset
	for _, key := range slices.Sorted(maps.Keys(entries)) {
		tables = append(tables, e.table(tableOffsets{entryKey: e.CreateString(key), entryValue: e.CreateString(entries[key])}, func() {}))
	}
	return e.CreateVectorOfTables(tables)
}
