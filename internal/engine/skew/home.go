package skew

// This file alone says who decides whether a row has a partner, and so counts it or gives it by itself.
//
// Most rows go to one partition, which decides. So do all whose key is NULL. But a grid copies rows, and no copy
// meets all of the other table's rows. So each grid has a home line and a home column. The copy of a probe row in the home
// line decides for it, as does the copy of a build row in the home column. Those
// partitions learn which keys the other table has from whoever reads it.

// home returns the partitions that decide for a side's rows with some key, or none if those rows have no copies.
func (r *Router) home(side Side, hash uint64) Targets {
	if !r.copied[side] {
		return Targets{}
	}
	// It varies with the class, since grids that cover all partitions begin at the same one.
	g := r.find(ClassOf(hash))
	switch lines, columns := int(g.Lines), int(g.Columns); {
	case side == Probe && lines > 1:
		return Targets{r.Wrap(int(g.First) + deal(int64(g.Class), lines)*columns), 1, columns}
	case side == Build && columns > 1:
		return Targets{r.Wrap(int(g.First) + deal(int64(g.Class), columns)), columns, lines}
	}
	return Targets{}
}

// Deciders returns the partitions that must be told that a side has a key, because they
// decide for the other side's rows and its own rows may not reach them. For most
// keys there are none.
func (r *Router) Deciders(side Side, hash uint64) Targets { return r.home(side.Other(), hash) }

// Hearers returns the partitions that must hear a key which a morsel looks up: those that answer, and those that only set its match flag.
func (r *Router) Hearers(hash uint64, stay int) (answering, deciding Targets) {
	return r.Answering(hash, stay), r.Deciders(Probe, hash)
}

// Answering returns those that answer. A key with a grid is answered by one column, which has each of its partners once.
func (r *Router) Answering(hash uint64, stay int) Targets {
	return r.Of(Probe, hash, int64(stay), stay)
}

// Decides reports whether a partition that was sent a row is the one that decides for it.
func (r *Router) Decides(side Side, hash uint64, partition int) bool {
	return !r.copied[side] || r.isHome(side, hash, partition)
}

func (r *Router) isHome(side Side, hash uint64, partition int) bool {
	home := r.home(side, hash)
	cell := r.Wrap(partition + r.partitions - home.First)
	return home.Count == 0 || cell%home.Step == 0 && cell/home.Step < home.Count
}
