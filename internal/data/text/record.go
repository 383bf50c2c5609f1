package text

import (
	"bytes"
	"fmt"
	"slices"

	"lockstep/internal/data/columnar"
	"lockstep/internal/data/columnar/mem"
)

// records is the parser of a VCF.
type records struct {
	width int
	// fields has the wanted column of each of the first cells, or nil. lacking are the wanted columns that no VCF has.
	fields  [firstSample]*column
	lacking []*column
	cells   []extent

	info   keyed
	values [][]byte // of one record, by member

	genotype keyed
	// samples are all names as one row of a column.
	samples columnar.Column
	// format is the last FORMAT. keys has the wanted member for each of its keys, or nil, up to the last that is wanted. absent are the others.
	format []byte
	keys   []*column
	absent []*column
}

// keyed finds the members of a struct by their keys.
type keyed struct {
	*column
	places map[string]int
	// isWhole says that all are wanted, so that a key which is none of them would be lost.
	isWhole bool
}

func keyedOf(c *column) keyed {
	k := keyed{c, make(map[string]int, len(c.children)), !slices.ContainsFunc(c.children, func(member *column) bool { return !member.isWanted() })}
	for i, member := range c.children {
		k.places[member.name] = i
	}
	return k
}

// find returns the place of a member, or -1. It first tries the one after another, since keys tend to come in their order.
func (k *keyed) find(key []byte, after int) (int, error) {
	if after+1 < len(k.children) && k.children[after+1].name == string(key) {
		return after + 1, nil
	}
	if place, known := k.places[string(key)]; known {
		return place, nil
	}
	if k.isWhole {
		return -1, fmt.Errorf("the header does not declare the type of %s.%s: declare it, or %s", k.path, brief(key), advise("types=%s.%s:string", k.path, inOption(brief(key))))
	}
	return -1, nil
}

func newRecords(f *File, fields []*column) parser {
	r := &records{width: f.Width}
	for _, c := range wanted(fields) {
		if cell := slices.Index(vcfFields[:], c.name); cell >= 0 {
			r.fields[cell] = c
		} else {
			r.lacking = append(r.lacking, c)
		}
	}
	if c := r.fields[infoCell]; c != nil {
		r.info, r.values = keyedOf(c), make([][]byte, len(c.children))
	}
	if c := r.fields[formatCell]; c != nil {
		r.genotype = keyedOf(c.children[0])
		r.samples.Reset(r.genotype.children[0].leaf)
		for _, name := range f.names[min(firstSample, len(f.names)):] {
			r.samples.AppendBytes([]byte(name))
		}
	}
	return r
}

func isDot(value []byte) bool { return len(value) == 0 || len(value) == 1 && value[0] == '.' }

func (r *records) parse(text []byte, rows []extent) error {
	for _, row := range rows {
		if err := r.parseRow(text, row); err != nil {
			return placed(row.from, err)
		}
	}
	return nil
}

func (r *records) parseRow(text []byte, row extent) (err error) {
	if n := mem.Count(row.of(text), '\t') + 1; n != r.width {
		return fmt.Errorf("the record has %d cells, and the header %d: %q", n, r.width, brief(row.of(text)))
	}
	r.cells = splitFirst(r.cells[:0], text, row, firstSample+1)
	for cell, c := range r.fields[:infoCell] {
		if c != nil && err == nil {
			err = c.addDotted(r.cells[cell].of(text), ",;"[mem.Bit(cell == filterCell)], 0)
		}
	}
	for _, c := range r.lacking {
		c.null(0)
	}
	if r.info.column != nil && err == nil {
		err = r.parseInfo(r.cells[infoCell].of(text))
	}
	if genotypes := r.fields[formatCell]; genotypes != nil && r.width <= firstSample {
		genotypes.empty(0)
	} else if genotypes != nil && err == nil {
		err = r.parseGenotypes(r.cells[formatCell].of(text), r.cells[firstSample].of(text))
	}
	return err
}

// addDotted appends a value, or a list of values that have a separator. A dot is NULL.
func (c *column) addDotted(value []byte, separator byte, rep uint8) error {
	if isDot(value) {
		c.null(rep)
		return nil
	}
	if c.form == columnar.Value {
		return c.add(value, rep)
	}
	for element, from := c.children[0], 0; from <= len(value); rep = c.rep {
		to := from
		for to < len(value) && value[to] != separator {
			to++
		}
		if isDot(value[from:to]) {
			element.null(rep)
		} else if err := element.add(value[from:to], rep); err != nil {
			return err
		}
		from = to + 1
	}
	return nil
}

func (r *records) parseInfo(info []byte) error {
	if isDot(info) {
		r.info.null(0)
		return nil
	}
	clear(r.values)
	last := -1
	for entry := range bytes.SplitSeq(info, []byte{';'}) {
		key, value := entry, entry[len(entry):]
		if at := bytes.IndexByte(entry, '='); at >= 0 {
			key, value = entry[:at], entry[at+1:]
		}
		if isDot(key) {
			continue
		}
		place, err := r.info.find(key, last)
		if err != nil {
			return err
		} else if place < 0 {
			continue
		}
		if earlier := r.values[place]; earlier != nil && r.info.children[place].isWanted() && !bytes.Equal(earlier, value) {
			return fmt.Errorf("INFO has two values for %s", key)
		}
		r.values[place], last = value, place
	}
	return r.addInfo()
}

// addInfo appends the values. A flag is true if it is there.
func (r *records) addInfo() (err error) {
	if len(r.values) == 0 {
		r.info.null(0)
	}
	for i, c := range r.info.children {
		switch value := r.values[i]; {
		case !c.isWanted():
		case len(value) == 0 && c.leaf != nil && c.leaf.Kind == columnar.Bool:
			c.begin(c.def, 0)
			c.out.Data = append(c.out.Data, byte(mem.Bit(value != nil)))
		case len(value) == 0 && value != nil && c.leaf != nil && c.scalar == nil: // So a flag that a user has called a string is not lost.
			err = c.add(value, 0)
		default:
			err = c.addDotted(value, ',', 0)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *records) setFormat(format []byte) error {
	r.format, r.keys, r.absent = append(r.format[:0], format...), r.keys[:0], wanted(r.genotype.children[1:])
	for key := range bytes.SplitSeq(format, []byte{':'}) {
		place, err := -1, error(nil)
		if !isDot(key) {
			place, err = r.genotype.find(key, 0)
		}
		var c *column
		if place > 0 && r.genotype.children[place].isWanted() {
			if c = r.genotype.children[place]; slices.Contains(r.keys, c) {
				err = fmt.Errorf("FORMAT has %s twice", key)
			}
			r.absent = slices.DeleteFunc(r.absent, func(other *column) bool { return other == c })
		}
		if r.keys = append(r.keys, c); err != nil {
			return err
		}
	}
	for n := len(r.keys); n > 0 && r.keys[n-1] == nil && !r.genotype.isWhole; n-- {
		r.keys = r.keys[:n-1]
	}
	return nil
}

// parseGenotypes appends a list with a struct for each sample. A sample may lack its last values.
func (r *records) parseGenotypes(format, samples []byte) error {
	if r.format == nil || !bytes.Equal(format, r.format) {
		if err := r.setFormat(format); err != nil {
			return err
		}
	}
	n := r.width - firstSample
	if names := r.genotype.children[0]; names.isWanted() {
		names.beginList(names.def, n)
		offsets, base := mem.Extend(&names.out.Offsets, n), len(names.out.Data)
		for i, end := range r.samples.Offsets[1:] {
			offsets[i] = base + end
		}
		names.out.Data = append(names.out.Data, r.samples.Data...)
	}
	for _, c := range r.absent {
		c.nullList(n)
	}
	for at, rep := 0, uint8(0); at <= len(samples) && len(r.keys) > 0; rep = 1 {
		end, err := r.parseSample(samples, at, rep)
		if err != nil {
			return err
		}
		at = end + 1
	}
	return nil
}

// parseSample takes the sample that begins at an offset, and returns where it ends.
func (r *records) parseSample(samples []byte, at int, rep uint8) (end int, _ error) {
	hasMore := true
	for _, c := range r.keys {
		from := at
		for at < len(samples) && samples[at] != ':' && samples[at] != '\t' {
			at++
		}
		if c != nil {
			if err := c.addDotted(samples[from:at], ',', rep); err != nil {
				return 0, err
			}
		}
		if hasMore = at < len(samples) && samples[at] == ':'; hasMore {
			at++
		}
	}
	if !hasMore {
		return at, nil
	}
	if r.genotype.isWhole {
		return 0, fmt.Errorf("a sample has more values than its FORMAT, %q, has keys", brief(r.format))
	}
	if tab := bytes.IndexByte(samples[at:], '\t'); tab >= 0 {
		return at + tab, nil
	}
	return len(samples), nil
}
