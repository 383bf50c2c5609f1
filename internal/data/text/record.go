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
	// checked says that the records were seen to have that width before they lost their samples.
	width   int
	checked bool
	// fields has the wanted column of each of the first cells, or nil. lacking are the wanted columns that no VCF has.
	fields  [firstSample]*column
	lacking []*column
	cells   []extent

	info   keyed
	values [][]byte // of one record, by member

	genotypes *genotypes // nil unless they are wanted, and there are any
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
	if c := r.fields[formatCell]; c != nil && f.Width > firstSample {
		r.genotypes = newGenotypes(c.children[0], f.names[firstSample:])
	}
	r.checked = f.Width > firstSample && r.genotypes == nil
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

// checkWidth returns a record without the tab that may follow its last cell.
func checkWidth(text []byte, record extent, width int) (extent, error) {
	n := mem.Count(record.of(text), '\t') + 1
	if n == width+1 && text[record.to-1] == '\t' {
		record.to--
	} else if n != width {
		return record, fmt.Errorf("the record has %d cells, and the header %d: %q", n, width, brief(record.of(text)))
	}
	return record, nil
}

func (r *records) parseRow(text []byte, row extent) (err error) {
	if !r.checked {
		if row, err = checkWidth(text, row, r.width); err != nil {
			return err
		}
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
	if r.genotypes != nil && err == nil {
		err = r.genotypes.parse(text, r.cells[formatCell], r.cells[firstSample])
	} else if c := r.fields[formatCell]; c != nil {
		c.empty(0)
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
	last, differ := -1, []int(nil)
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
		if earlier := r.values[place]; earlier != nil && r.info.children[place].isWanted() && !bytes.Equal(earlier, value) && !slices.Contains(differ, place) {
			differ = append(differ, place)
		}
		r.values[place], last = value, place
	}
	for _, place := range differ {
		c := r.info.children[place]
		if c.form == columnar.Value && c.scalar != nil {
			return fmt.Errorf("INFO has several values for %s: %s", c.name, advise("types=%s:%s[]", inOption(c.path), typeOf(c.leaf)))
		}
		r.values[place] = joinedValues(info, c.name)
	}
	return r.addInfo()
}

// joinedValues returns those of a key that comes several times, as an annotator writes one for each allele, with commas between them.
func joinedValues(info []byte, key string) []byte {
	var values [][]byte
	for entry := range bytes.SplitSeq(info, []byte{';'}) {
		if name, value, _ := bytes.Cut(entry, []byte{'='}); string(name) == key {
			values = append(values, value)
		}
	}
	return bytes.Join(values, []byte{','})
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
		case len(value) == 0 && value != nil && c.form == columnar.List:
			c.empty(0)
		default:
			err = c.addDotted(value, ',', 0)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
