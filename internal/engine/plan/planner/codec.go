package planner

import (
	"lockstep"
	"lockstep/internal/data/parquet"
	"lockstep/internal/engine/plan"
)

// choose settles the plan, and then the codec unless the arguments name one. It comes only
// before the first row is written, so all files of a job have one codec, however it is resumed.
func (p *planner) choose() {
	if p.NamedCodec {
		p.choosePlan()
		p.CodecReason = "it was asked for"
		return
	}
	p.Job.Codec = string(parquet.Snappy)
	p.choosePlan()
	codec, reason := plan.ChooseCodec(*p.saved, func(c parquet.Codec) []lockstep.Phase {
		p.Job.Codec = string(c)
		return p.cost(p.inWaves(p.rest(joining)))
	})
	p.Job.Codec, p.CodecReason = string(codec), reason
}

// written estimates the bytes that a rank writes, and the CPU seconds that the codec takes beyond Snappy's.
func (p *planner) written(w work) (bytes, compressing float64) {
	return plan.Written(parquet.Codec(p.Job.Codec), p.outputRows(w)*p.outputRowBytes(w.plan))
}

// choices returns the notes that say what choose has settled.
func (p *planner) choices() map[string]any {
	return map[string]any{"plan": p.Plan, "plan_reason": p.Reason, "codec": p.Job.Codec, "codec_reason": p.CodecReason}
}
