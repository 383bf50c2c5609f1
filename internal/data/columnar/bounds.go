package columnar

// Bounds is what is certain of one field in one row group.
type Bounds struct {
	// Nulls and Values are false if it has no NULL, or nothing else.
	Nulls, Values bool
	// No value lies outside Least and Greatest, unless those are nil, or NaNs is set and it is one.
	Least, Greatest []byte
	NaNs            bool
}
