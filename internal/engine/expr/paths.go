package expr

import "slices"

// Paths returns the parts of its input that computing e reads. Each is a field and then members of structs, with 0 for the elements of a list.
// So a lambda that uses one member of each element reads no other.
func (e *Expr) Paths() [][]int { return pathsOf(e, [][]int{{}}) }

// anyLeaf ends the path of a list whose length is wanted. Each of its leaves tells that.
const anyLeaf = -1

// partsOfList returns the parts of a list, given those of its elements.
func partsOfList(parts [][]int) [][]int { return append(below(0, parts), []int{anyLeaf}) }

func below(step int, parts [][]int) (paths [][]int) {
	for _, part := range parts {
		paths = append(paths, append([]int{step}, part...))
	}
	return paths
}

func pathsOf(root *Expr, wanted [][]int) (paths [][]int) {
	types, ofParameter := map[int]Type{}, map[int][][]int{}
	var visit func(e *Expr, wanted [][]int)
	visit = func(e *Expr, wanted [][]int) {
		switch {
		case e == nil:
		case e.Op == OpColumn:
			paths, types[e.Index] = append(paths, below(e.Index, wanted)...), e.Type
		case e.Op == OpParameter:
			ofParameter[e.Index] = append(ofParameter[e.Index], wanted...)
		case e.Op == OpMember:
			visit(e.Args[0], below(e.Index, wanted))
		case e.Op == "length" && e.Args[0].Type.Kind == List:
			visit(e.Args[0], partsOfList(nil))
		case e.Op == OpTransform, e.Op == OpFilter, e.Op == OpReduce:
			lambda := e.Args[1]
			outer := ofParameter[lambda.Index]
			ofParameter[lambda.Index] = nil
			visit(lambda.Args[0], [][]int{{}})
			parts := partsOfList(ofParameter[lambda.Index])
			if ofParameter[lambda.Index] = outer; e.Op == OpFilter {
				parts = append(parts, wanted...)
			} else if e.Op == OpReduce && len(e.Args) == 2 {
				parts = [][]int{{}}
			} else if e.Op == OpReduce {
				visit(e.Args[2], [][]int{{}})
			}
			visit(e.Args[0], parts)
		default:
			for _, arg := range e.Args {
				visit(arg, [][]int{{}})
			}
		}
	}
	visit(root, wanted)
	slices.SortFunc(paths, slices.Compare)
	paths = slices.CompactFunc(paths, slices.Equal)
	var resolved [][]int
	for i, path := range paths {
		if list := path[:len(path)-1]; path[len(list)] == anyLeaf {
			if i+1 < len(paths) && Begins(paths[i+1], list) {
				continue
			}
			path = firstLeaf(types[path[0]], list)
		}
		resolved = append(resolved, path)
	}
	return resolved
}

// Begins reports whether a path is another, or a part of it.
func Begins(path, with []int) bool {
	return len(path) >= len(with) && slices.Equal(path[:len(with)], with)
}

// firstLeaf continues a path into a field of some type.
func firstLeaf(t Type, path []int) []int {
	for _, step := range path[1:] {
		t = t.Children[step]
	}
	for path = slices.Clip(path); t.Kind == List || t.Kind == Struct; t = t.Children[0] {
		path = append(path, 0)
	}
	return path
}

// reads notes the leaves of some paths, which are all that the compiler's kernels read of structs and lists.
func (c *compiler) reads(paths [][]int) {
	for _, path := range paths {
		if f := &c.input.Fields[path[0]]; f.End-f.First == 1 {
			continue
		}
		l := c.layout(path)
		for leaf := l.first; leaf < l.end; leaf++ {
			c.leaves[leaf] = true
		}
	}
}
