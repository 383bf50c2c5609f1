package plan

import (
	"reflect"
	"testing"

	"lockstep/internal/exactjson"
)

func TestEqualTiersComeBackFromJSON(t *testing.T) {
	want := Work{Makers: Tiers{Below(9), Below(9), Below(3), Below(3), Below(1)}}
	var got Work
	data, err := exactjson.Marshal(want)
	if err == nil {
		err = exactjson.Unmarshal(data, &got)
	}
	if err != nil || !reflect.DeepEqual(got.Makers, want.Makers) {
		t.Errorf("%s came back as %v: %v", data, got.Makers, err)
	}
}
