package skew

// A grid copies rows, and no copy meets all of the other table's rows. Yet outer,
// semi and anti joins must decide once for each row whether it has a partner. So
// each grid has a home line and a home column. The copy of a probe row in the home
// line decides for it, as does the copy of a build row in the home column. Those
// partitions learn which keys the other table has from whoever reads it.

// home returns the home among n lines or columns. It varies with the class, since
// grids that cover all partitions begin at the same one.
func (g *Grid) home(n uint16) int { return deal(int64(g.Class), int(n)) }

// Deciders returns the partitions that must be told that a side has a key, because they
// decide for the other side's rows and its own rows may not reach them. For most
// keys there are none.
func (r *Router) Deciders(side Side, hash uint64) Targets {
	if !r.copied[side.Other()] {
		return Targets{}
	}
	g := r.find(ClassOf(hash))
	lines, columns := int(g.Lines), int(g.Columns)
	switch {
	case side == Build && lines > 1:
		return Targets{r.Wrap(int(g.First) + g.home(g.Lines)*columns), 1, columns}
	case side == Probe && columns > 1:
		return Targets{r.Wrap(int(g.First) + g.home(g.Columns)), columns, lines}
	}
	return Targets{}
}

// Decides reports whether a partition that was sent a row is the one that decides for it.
func (r *Router) Decides(side Side, hash uint64, partition int) bool {
	return !r.copied[side] || r.isHome(side, hash, partition)
}

func (r *Router) isHome(side Side, hash uint64, partition int) bool {
	g := r.find(ClassOf(hash))
	if g.Lines == 0 {
		return true
	}
	cell := r.Wrap(partition + r.partitions - int(g.First))
	if side == Build {
		return cell%int(g.Columns) == g.home(g.Columns)
	}
	return cell/int(g.Columns) == g.home(g.Lines)
}
