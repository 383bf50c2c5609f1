package deploy

import "testing"

func TestOnlyAVersionOfPythonThatCanRunAProgramIsPacked(t *testing.T) {
	for version, want := range map[string]bool{
		"3.12": true, "3.13": true, "3.20": true,
		"": false, "3": false, "313": false, "3.13.1": false, "python3.13": false, "3.9": false, "3.10": false, "3.11": false, "2.7": false,
	} {
		if err := new(Code).AddPython(t.Context(), Python{Version: version, Local: "true"}, AMD64); (err == nil) != want {
			t.Errorf("%q: %v", version, err)
		}
	}
}
