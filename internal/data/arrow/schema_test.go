package arrow

import (
	"encoding/base64"
	"reflect"
	"testing"
)

func FuzzWhatIsDecodedSurvivesEncoding(f *testing.F) {
	fields := []Field{
		{Name: "at", Nullable: true, Type: Type{ID: Timestamp, Params: [3]int32{Nanosecond}, Zone: "Europe/Paris"}},
		{Name: "grade", Type: Type{ID: String}, Index: Type{ID: Int, Params: [3]int32{8}}, Metadata: map[string]string{"a": "b"}},
		{Name: "waits", Type: Type{ID: List}, Children: []Field{{Name: "element", Type: Type{ID: Duration, Params: [3]int32{Second}}}}},
	}
	text := Encode(fields, map[string]string{"pandas": "{}"})
	if got, err := Decode(text); err != nil || !reflect.DeepEqual(got, fields) {
		f.Fatalf("got %+v, %v", got, err)
	}
	data, _ := base64.StdEncoding.DecodeString(text)
	f.Add(data)
	f.Add(data[:len(data)/2])
	f.Fuzz(func(t *testing.T, data []byte) {
		fields, err := Decode(base64.StdEncoding.EncodeToString(data))
		if err != nil {
			return
		}
		again, err := Decode(Encode(fields, nil))
		if clearOrdered(fields); err != nil || !reflect.DeepEqual(again, fields) {
			t.Errorf("%+v became %+v, %v", fields, again, err)
		}
	})
}

// clearOrdered removes the one thing that Encode must leave out.
func clearOrdered(fields []Field) {
	for i := range fields {
		fields[i].Ordered = false
		clearOrdered(fields[i].Children)
	}
}
