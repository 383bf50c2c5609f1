package stores

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lockstep/store"
	"lockstep/test/command"
)

// randomSettings returns AWS's variables, and writes the two files that they name. Each server is named only once.
func randomSettings(t *testing.T, dice *rand.Rand, stem string) map[string]string {
	pick := func(choices ...string) string { return choices[dice.IntN(len(choices))] }
	server := func() string { return fmt.Sprintf("http://h%d:1", dice.Uint32()) }
	setting := func(name, value string) string {
		quote := pick("", "", "", `"`, "'")
		return pick(name, name, strings.ToUpper(name)) + pick(" = ", "=", ": ", "\t= ") + quote + value + quote + pick("", "", "", " ", " # c", "\t;c", "#c")
	}
	settings := map[string]string{"AWS_CONFIG_FILE": stem + "config", "AWS_SHARED_CREDENTIALS_FILE": stem + "credentials"}
	for _, path := range []string{stem + "config", stem + "credentials"} {
		var lines []string
		for range dice.IntN(5) {
			name := pick("default", "default", "profile default", "p", "profile p", "profile \t p", "services s", "services s", "DEFAULT", "services S")
			lines = append(lines, fmt.Sprintf(pick("[%s]", "[%s]", " [ %s ] ; c", "[%s]#c", "[%s] x"), name))
			for range dice.IntN(5) {
				lines = append(lines, pick("", "", "", " ", "\t")+pick(
					setting("endpoint_url", server()), setting("endpoint_url", pick(server(), "")), setting("services", "s"), setting("services", pick("s", "S", "")),
					setting("ignore_configured_endpoint_urls", pick("True", "false", "1", "")), setting(pick("s3", "region"), ""),
					setting("s3", "")+"\n  "+setting("endpoint_url", server()), pick("s3", "sts")+" =\n\tendpoint_url = "+pick(server(), server(), ""),
					pick("", "stray", "a b = c", "# endpoint_url = "+server(), "#\fendpoint_url = "+server(), "s3.endpoint_url = "+server())))
			}
		}
		if err := os.WriteFile(path, []byte(strings.Join(lines, pick("\n", "\n", "\r\n"))), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for _, variable := range [][2]string{
		{"ENDPOINT_URL", server()}, {"ENDPOINT_URL_S3", server()}, {"PROFILE", pick("p", "default")}, {"DEFAULT_PROFILE", "p"},
		{"IGNORE_CONFIGURED_ENDPOINT_URLS", pick("TRUE", "false")},
	} {
		if dice.IntN(4) == 0 {
			settings["AWS_"+variable[0]] = pick(variable[1], "")
		}
	}
	return settings
}

const findServers = `
import json, os, sys
from lockstep._store import _aws_settings
for settings in json.load(sys.stdin):
    os.environ.clear()
    os.environ.update(settings)
    print(json.dumps(_aws_settings.endpoint() or ""))
`

func TestPythonFindsTheServerThatTheStoreUses(t *testing.T) {
	dice, dir := rand.New(rand.NewPCG(1, 2)), t.TempDir()
	all := make([]map[string]string, 3000)
	for i := range all {
		all[i] = randomSettings(t, dice, filepath.Join(dir, fmt.Sprint(i)))
	}
	input, _ := json.Marshal(all) // It has only strings.
	python := exec.Command(command.Python(t), "-B", "-c", findServers)
	python.Dir, python.Stdin, python.Stderr = "../../python/src", bytes.NewReader(input), os.Stderr
	output, err := python.Output()
	if err != nil {
		t.Fatal(err)
	}
	answers := json.NewDecoder(bytes.NewReader(output))
	for _, settings := range all {
		var found string
		if err := answers.Decode(&found); err != nil {
			t.Fatal(err)
		}
		useOnly(t, settings)
		// With settings that cannot be loaded, or a server that is no URL, no job runs.
		_, err := store.Open(t.Context(), "s3://bucket")
		if used := store.Server(t.Context()); err == nil && found != used && (used != "" || !strings.ContainsAny(found, " \t\n\"'#")) {
			config, _ := os.ReadFile(settings["AWS_CONFIG_FILE"])
			credentials, _ := os.ReadFile(settings["AWS_SHARED_CREDENTIALS_FILE"])
			t.Fatalf("the store uses %q and Python %q, with %v\nconfig: %q\ncredentials: %q", used, found, settings, config, credentials)
		}
	}
}

// useOnly makes settings the only variables of AWS until the test ends.
func useOnly(t *testing.T, settings map[string]string) {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
			_ = os.Unsetenv(name)
		}
	}
	for name, value := range settings {
		t.Setenv(name, value)
	}
}
