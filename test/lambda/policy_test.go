package lambda_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/sts"
	"gopkg.in/yaml.v3"

	"lockstep/test/s3proxy"
	"lockstep/test/s3server"
)

// parameters are the values of the template's, for tables under data/ and jobs under out/.
var parameters = strings.NewReplacer(
	"${AWS::Partition}", "aws", "${InputBucket}", s3server.Bucket, "${InputPrefix}", "data/", "${OutputBucket}", s3server.Bucket, "${OutputPrefix}", "out/",
)

type statement struct {
	Effect           string
	Action, Resource []string
	// Condition has values by operator and key. MinIO is not given it, since it rejects the keys of conditional writes.
	Condition map[string]map[string]string `json:"-"`
}

// statementsOf returns what resources of the template say about S3, with every condition false.
func statementsOf(t *testing.T, resources ...string) []statement {
	return slices.DeleteFunc(allStatementsOf(t, resources...), func(s statement) bool { return !strings.HasPrefix(s.Action[0], "s3:") })
}

func allStatementsOf(t *testing.T, resources ...string) (statements []statement) {
	text, err := os.ReadFile("../../deploy/lambda/template.yaml")
	check(t, err)
	var template struct {
		Resources map[string]yaml.Node `yaml:"Resources"`
	}
	check(t, yaml.Unmarshal([]byte(parameters.Replace(string(text))), &template))
	var visit func(*yaml.Node)
	visit = func(n *yaml.Node) {
		if n.Tag == "!If" {
			return
		}
		var fields map[string]yaml.Node
		if n.Kind == yaml.MappingNode && n.Decode(&fields) == nil {
			s := statement{fields["Effect"].Value, values(fields["Action"]), values(fields["Resource"]), nil}
			if condition := fields["Condition"]; condition.Kind == yaml.MappingNode {
				check(t, condition.Decode(&s.Condition))
			}
			if len(s.Action) > 0 {
				statements = append(statements, s)
			}
		}
		for _, child := range n.Content {
			visit(child)
		}
	}
	for _, name := range resources {
		visit(new(template.Resources[name]))
	}
	return statements
}

// values returns the strings of one value or of a list.
func values(n yaml.Node) (all []string) {
	for _, item := range append(n.Content, &n) {
		if item.Kind == yaml.ScalarNode {
			all = append(all, item.Value)
		}
	}
	return all
}

func TestTheTemplateLetsTheSubmitterMakeEveryRequestOfTheStore(t *testing.T) {
	const wholeBucket, output = "arn:aws:s3:::" + s3server.Bucket, "arn:aws:s3:::" + s3server.Bucket + "/out/*"
	granted := statementsOf(t, "DataPolicy", "SubmitterPolicy")
	for action, resource := range map[string]string{
		"s3:ListBucket": wholeBucket, "s3:ListBucketMultipartUploads": wholeBucket, "s3:GetObject": output, "s3:PutObject": output,
		"s3:DeleteObject": output, "s3:AbortMultipartUpload": output, "s3:ListMultipartUploadParts": output,
	} {
		if !slices.ContainsFunc(granted, func(s statement) bool {
			return s.Effect == "Allow" && slices.Contains(s.Action, action) && slices.Contains(s.Resource, resource)
		}) {
			t.Errorf("%s is not allowed on %s", action, resource)
		}
	}
}

// Workers complete uploads too, and under KMS that may take the parts' new ETags.
func TestTheTemplateLetsWorkersListThePartsOfTheirUploads(t *testing.T) {
	if !slices.ContainsFunc(statementsOf(t, "DataPolicy", "WorkerRole"), func(s statement) bool {
		return s.Effect == "Allow" && slices.Contains(s.Action, "s3:ListMultipartUploadParts") && slices.Contains(s.Resource, "arn:aws:s3:::"+s3server.Bucket+"/out/*_lockstep/*")
	}) {
		t.Error("they may not")
	}
}

func TestTheTemplateLetsNoWorkerSaveCommitDeleteOrInvoke(t *testing.T) {
	const output = "arn:aws:s3:::" + s3server.Bucket + "/out/"
	allowed := []string{"s3:GetObject", "s3:PutObject", "s3:AbortMultipartUpload", "s3:ListMultipartUploadParts", "s3:ListBucket", "sts:AssumeRole", "logs:CreateLogStream", "logs:PutLogEvents"}
	var denied []string
	for _, s := range allStatementsOf(t, "DataPolicy", "WorkerRole") {
		for _, action := range s.Action {
			if s.Effect == "Deny" && action == "s3:PutObject" {
				denied = append(denied, s.Resource...)
			} else if s.Effect == "Allow" && !slices.Contains(allowed, action) {
				t.Errorf("workers are allowed %s", action)
			}
		}
	}
	for _, key := range []string{"*_lockstep/claims/*", "*_lockstep/verdict-*", "*_lockstep/*/log/*", "*_lockstep/*/log-copy/*", "*_SUCCESS"} {
		if !slices.Contains(denied, output+key) {
			t.Errorf("workers may write %s", key)
		}
	}
}

// allowWrite evaluates statements for a request that needs s3:PutObject, as AWS documents it.
func allowWrite(t *testing.T, statements []statement, r s3proxy.Record) (allowed bool) {
	facts := map[string]bool{"Null s3:if-none-match": !r.IfNoneMatch, "Bool s3:ObjectCreationOperation": r.Op == "put" || r.Op == "complete"}
	for _, s := range statements {
		applies := slices.Contains(s.Action, "s3:PutObject") && slices.ContainsFunc(s.Resource, func(pattern string) bool {
			return regexp.MustCompile("^" + strings.ReplaceAll(regexp.QuoteMeta(pattern), `\*`, ".*") + "$").MatchString("arn:aws:s3:::" + s3server.Bucket + "/" + r.Key)
		})
		for operator, wanted := range s.Condition {
			for key, value := range wanted {
				fact, known := facts[operator+" "+key]
				if !known {
					t.Fatalf("this test cannot evaluate %s of %s", operator, key)
				}
				applies = applies && strconv.FormatBool(fact) == value
			}
		}
		if applies && s.Effect == "Deny" {
			return false
		}
		allowed = allowed || applies
	}
	return allowed
}

func TestTheTemplateLetsNoWorkerReplaceAnEarlierOutput(t *testing.T) {
	policy := statementsOf(t, "DataPolicy", "WorkerRole")
	for _, key := range []string{"part-00000-0001-0-0123456789abcdef.parquet", "a=1/rows.parquet", "_delta_log/1.json", "_lockstep/0123456789abcdef/report.json"} {
		for _, op := range []string{"put", "complete"} {
			if allowWrite(t, policy, s3proxy.Record{Op: op, Key: "out/monday/" + key}) {
				t.Errorf("a worker's %s may replace %s", op, key)
			}
		}
	}
}

func TestTheTemplateAllowsEveryWriteOfAJoinsWorkers(t *testing.T) {
	t.Parallel()
	server := s3server.ForTest(t)
	env := s3server.Env(server.Endpoint)
	generate(t, env)
	proxy, err := s3proxy.Start(server.Endpoint, nil)
	check(t, err)
	t.Cleanup(proxy.Close)
	joinAndVerify(t, append(env, startPlatform(t, s3server.Env(proxy.Endpoint), lockstepSource)), bucket+"/out/joined", "--rounds", "2")
	policy, writes := statementsOf(t, "DataPolicy", "WorkerRole"), slices.DeleteFunc(proxy.Records(), func(r s3proxy.Record) bool { return !r.Writes() })
	for _, r := range writes {
		if !allowWrite(t, policy, r) {
			t.Errorf("%s of %s would be forbidden", r.Op, r.Key)
		}
	}
	if len(writes) == 0 {
		t.Error("the workers wrote nothing")
	}
}

// assume returns the settings of a client of endpoint that may do only what resources of the template allow.
func assume(t *testing.T, server *s3server.Server, endpoint string, resources ...string) []string {
	policy, err := json.Marshal(map[string]any{"Version": "2012-10-17", "Statement": statementsOf(t, resources...)})
	check(t, err)
	client := sts.New(sts.Options{BaseEndpoint: &server.Endpoint, Region: "us-east-1", Credentials: s3server.Account})
	role, err := client.AssumeRole(t.Context(), &sts.AssumeRoleInput{
		RoleArn: new("arn:aws:iam::000000000000:role/ignored"), RoleSessionName: new("test"), Policy: new(string(policy)),
	})
	check(t, err)
	c := role.Credentials
	return append(s3server.Env(endpoint), "AWS_ACCESS_KEY_ID="+*c.AccessKeyId, "AWS_SECRET_ACCESS_KEY="+*c.SecretAccessKey, "AWS_SESSION_TOKEN="+*c.SessionToken)
}

// The first try of every part of the output lands after its hedge, and KMS gives the part a new ETag.
func TestLateHedgesCostNoRoundUnderKMSAndTheTemplatesPolicies(t *testing.T) {
	if s3server.Kind() != s3server.MinIO {
		t.Skip("only MinIO enforces policies: run make stores")
	}
	server := s3server.ForTest(t)
	generate(t, s3server.Env(server.Endpoint))
	proxy, err := s3proxy.Start(server.Endpoint, nil)
	check(t, err)
	t.Cleanup(proxy.Close)
	proxy.SetRule(lateParts(proxy))
	functions := startPlatform(t, assume(t, server, proxy.Endpoint, "DataPolicy", "WorkerRole"), lockstepSource)
	submitter := append(assume(t, server, proxy.Endpoint, "DataPolicy", "SubmitterPolicy"), functions)

	file := filepath.Join(t.TempDir(), "report.json")
	for range 2 { // the second job replaces the first
		// The memory is the emulator's. A plan for more would be made again, which counts as a redone round.
		joinAndVerify(t, submitter, bucket+"/out/joined", "--overwrite", "--memory", "3008MiB", "--report", file)
		text, err := os.ReadFile(file)
		check(t, err)
		var report struct {
			Redone int `json:"rounds_redone"`
		}
		if check(t, json.Unmarshal(text, &report)); report.Redone != 0 {
			t.Errorf("%d rounds were redone", report.Redone)
		}
	}
	refreshed := false
	for _, r := range proxy.Records() {
		refreshed = refreshed || r.Op == "list-parts" && strings.Contains(r.Key, "/part-")
		if r.Status == 403 {
			t.Errorf("%s of %s was forbidden", r.Op, r.Key)
		}
	}
	if !refreshed {
		t.Error("no part had a new ETag")
	}
}

// lateParts holds the first try of each file's part until the file is to be completed, and that request until the try has landed.
func lateParts(proxy *s3proxy.Proxy) s3proxy.Rule {
	var first, completing sync.Map // by upload
	await := func(holds func() bool) {
		for giveUp := time.Now().Add(time.Minute); !holds() && time.Now().Before(giveUp); {
			time.Sleep(10 * time.Millisecond)
		}
	}
	return func(r s3proxy.Record) s3proxy.Fault {
		if !strings.Contains(r.Key, "/part-") {
			return s3proxy.None
		}
		switch r.Op {
		case "part":
			if _, again := first.LoadOrStore(r.UploadID, r.Start); !again {
				await(func() bool { _, ok := completing.Load(r.UploadID); return ok })
			}
		case "complete":
			completing.Store(r.UploadID, true)
			start, _ := first.Load(r.UploadID)
			await(func() bool {
				return slices.ContainsFunc(proxy.Records(), func(landed s3proxy.Record) bool { return landed.Start == start })
			})
		}
		return s3proxy.None
	}
}
