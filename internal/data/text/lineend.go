package text

import (
	"bytes"
	"math"
	"strings"
)

// findLineEnd takes a carriage return for the line end if the first lines have no line feed outside quotes.
func (c *cutter) findLineEnd() error {
	const none = math.MaxInt / 2
	opened, firstReturn, withinLine := none, none, none
	for at := c.at; at < min(LongestRow, firstReturn+firstStep, opened+longestQuoted); at++ {
		if err := c.hold(at + 2); err != nil {
			return err
		} else if at == len(c.text) {
			break
		}
		switch b := c.text[at]; {
		case b == '"' && opened != none:
			opened = none
		case b == '"' && c.Format.isDelimited() && (at == c.at || strings.IndexByte(",;|\t \r\"", c.text[at-1]) >= 0):
			opened = at
		case opened != none:
		case b == '\n' && withinLine != none:
			return flawAt(withinLine, "some lines end in a carriage return, and others in a line feed: save the file with one kind")
		case b == '\n':
			return nil
		case b == '\r':
			// Files that were pasted side by side have one before a delimiter.
			if firstReturn = min(firstReturn, at); at+1 < len(c.text) && strings.IndexByte(",;|\t \r\n", c.text[at+1]) < 0 {
				withinLine = at
			}
		}
	}
	if firstReturn != none || bytes.IndexByte(c.text, '\n') < 0 && bytes.IndexByte(c.text, '\r') >= 0 {
		c.LineEnd = '\r'
	}
	return nil
}
