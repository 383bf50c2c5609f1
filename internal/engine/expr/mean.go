package expr

// OpMean is what avg gives, from the sum and the count of its values.
const OpMean Op = "mean of"

// Mean returns a call of OpMean. The sum is NULL if the count is 0.
func Mean(sum, count *Expr) *Expr {
	return &Expr{Op: OpMean, Type: Type{Kind: Double}, Args: []*Expr{sum, count}}
}

func mean(e *Expr) operation {
	t := e.Args[0].Type
	return func(out *vector, args []*vector) {
		for i := range out.present {
			if count := args[1].ints[i]; t.Kind.isFloat() {
				out.floats()[i] = args[0].floats()[i] / float64(count)
			} else {
				out.floats()[i] = exactSum{sum: args[0].exact(i), count: count}.average(floatPowers[t.Scale])
			}
		}
	}
}
