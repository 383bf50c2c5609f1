package expr

import "lockstep/internal/data/columnar"

// FitsWord reports whether Words can stand for values of the type.
func (t Type) FitsWord() bool {
	k := t.Kind
	return k == Boolean || k.hasDate() || k.isTimeOfDay() || k.isNumber() && k != HugeInt && k != UBigInt && t.Precision <= wordDigits
}

// Words is Eval for a type that FitsWord. It fills words with numbers that compare as the values do, and sets null where one is NULL.
func (v *Evaluator) Words(words []int64, null []bool, b *columnar.Batch, rows []int32) error {
	return v.chunks.each(len(rows), func(from, to int) {
		values, words, null := v.kernel()(b.Columns, rows[from:to]), words[from:to], null[from:to]
		if copy(words, values.ints); values.kind.isFloat() {
			for i, f := range values.floats()[:len(words)] {
				words[i] = comparisonKey(f)
			}
		}
		for i, isNull := range values.null {
			null[i] = null[i] || isNull != 0
		}
	})
}
