package exactjson

import (
	"encoding/json"
	"reflect"
	"testing"
)

type inner struct{ Name string }

type outer struct {
	inner
	Names   [2][]string
	ByName  map[string]*inner
	Any     any
	Bytes   []byte
	private string
}

func sample(s string) outer {
	return outer{inner: inner{s}, Names: [2][]string{{s}, {}}, ByName: map[string]*inner{s: {s}}, Any: s, Bytes: []byte(s), private: ""}
}

func TestEveryStringComesBackAsItWas(t *testing.T) {
	for _, s := range []string{"", "Müller", "M\xfcller", "\xf6\xdf", "\uFFFD", `\ufffd`, `bytes:"a"`, "bytes:a", `bytes:"`, "\xef\xb7"} {
		sent, got := sample(s), outer{}
		data, err := Marshal(&sent)
		if err != nil || Unmarshal(data, &got) != nil || !reflect.DeepEqual(got, sample(s)) || !reflect.DeepEqual(sent, sample(s)) {
			t.Errorf("%q was left as %v and came back as %v, with the error %v", s, sent, got, err)
		}
	}
}

// The arguments say which job a location holds, also one that an earlier version began.
func TestUTF8HasItsUsualJSON(t *testing.T) {
	got, _ := Marshal(sample("Müller \uFFFD <"))
	if want, _ := json.Marshal(sample("Müller \uFFFD <")); string(got) != string(want) {
		t.Errorf("got %s, want %s", got, want)
	}
}
