package expr

// Aggregates are the functions that NewAggregate knows.
var Aggregates = []Op{"avg", "count", "max", "min", "sum"}

// An Aggregate is a function of the rows of a group. It is plain data, as an Expr is.
type Aggregate struct {
	Op     Op
	Type   Type  // of the result
	Arg    *Expr `json:",omitempty"` // nil for count(*)
	Filter *Expr `json:",omitempty"`
}

// NewAggregate returns op(arg) FILTER (WHERE filter). Arg is nil for count(*), and filter may be nil.
func NewAggregate(op Op, arg, filter *Expr) (_ *Aggregate, err error) {
	if filter != nil {
		if filter, err = Condition(filter); err != nil {
			return nil, err
		}
	}
	a := &Aggregate{Op: op, Type: Type{Kind: BigInt}, Arg: arg, Filter: filter}
	if op == "count" {
		return a, nil
	}
	if arg == nil {
		return nil, unsupported(string(op))
	}
	switch k := arg.Type.Kind; {
	case (op == "min" || op == "max") && arg.Type.Ordered():
		a.Type = arg.Type
	case op == "avg" && (k.isNumber() || k == Null), op == "sum" && k.isFloat():
		a.Type.Kind = Double
	case op == "sum" && k == Decimal:
		a.Type = decimal(mostDigits, arg.Type.Scale)
	case op == "sum" && k < Decimal:
		a.Type.Kind = HugeInt
	default:
		return nil, unsupported(string(op), arg)
	}
	return a, nil
}

// Equal reports whether two aggregates are the same.
func (a *Aggregate) Equal(b *Aggregate) bool {
	return a.Op == b.Op && a.Arg.Equal(b.Arg) && a.Filter.Equal(b.Filter)
}
