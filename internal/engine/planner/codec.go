package planner

import (
	"lockstep"
	"lockstep/internal/data/parquet"
	"lockstep/internal/engine/plan"
	"lockstep/internal/engine/skew"
)

// choose settles the plan, and then the codec unless the arguments name one. That is chosen only
// before the first row is written, so all files of a job have one codec, however it is resumed.
func (p *step) choose() {
	out := &p.job.Output
	switch named := p.job.Codec; {
	case p.spec.Spool != nil:
		p.choosePlan()
		p.SpoolCodec, _ = plan.ChooseCodec(*p.saved, func(c parquet.Codec) []lockstep.Phase {
			p.SpoolCodec = c
			return p.cost(p.inWaves(p.rest(joining)))
		})
		return
	case named != "" && named != CodecAuto:
		out.Codec, out.CodecReason = named, "it was asked for"
	case p.writesOutput() && out.Written == 0 && (p.allRows() > 0 || out.Codec == ""):
		out.Codec = string(parquet.Snappy)
		p.choosePlan()
		codec, reason := plan.ChooseCodec(*p.saved, func(c parquet.Codec) []lockstep.Phase {
			out.Codec = string(c)
			return p.cost(p.inWaves(p.rest(joining)))
		})
		out.Codec, out.CodecReason = string(codec), reason
		return
	}
	p.choosePlan()
}

// written estimates the bytes that a rank writes, and the CPU seconds that the codec takes beyond Snappy's.
func (p *step) written(w work) (bytes, compressing float64) {
	codec := p.SpoolCodec
	if p.writesOutput() {
		codec = parquet.Codec(p.job.Output.Codec)
	}
	var prose, all float64
	for _, t := range []*Table{p.tables[skew.Build], p.tables[skew.Probe]} {
		all += t.Stored
		for _, field := range t.Prose {
			prose += t.Fields[field].Stored
		}
	}
	return plan.Written(codec, p.outputRows(w)*p.outputRowBytes(w.plan), min(prose/max(all, 1), 1))
}
