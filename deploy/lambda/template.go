// Package lambda has the CloudFormation template, so that an installed command can give it.
package lambda

import _ "embed"

// Template is template.yaml.
//
//go:embed template.yaml
var Template []byte
