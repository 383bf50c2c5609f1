package text

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"unsafe"

	"lockstep/internal/data/columnar"
)

// A Reading says how a column's values are read. With none, a value fits only if nothing that it spells is lost: 007 is no integer.
type Reading uint8

const (
	// stated is for a type that a user or a format has named. A number may then have a plus or leading zeros, and a double or a time is rounded.
	stated Reading = 1 << iota
	// dayFirst and monthFirst allow dates that end in their year.
	dayFirst
	monthFirst
	// asWritten is for a column that has any JSON, as text.
	asWritten
	// dashesOnly is for a date that was found in JSON, where 2024.1.5 and 2024/1/5 are text.
	dashesOnly
)

// A scalar writes a value as its column stores it, and reports whether it fits.
type scalar func(slot, value []byte) bool

var little = binary.LittleEndian

// scalarOf returns nil for a leaf whose values are stored as they are spelled.
func scalarOf(leaf *columnar.Leaf, r Reading) scalar {
	lenient := r&stated != 0
	switch leaf.Kind {
	case columnar.String, columnar.Binary:
		return nil
	case columnar.Bool:
		return func(slot, value []byte) (ok bool) {
			slot[0], ok = parseBool(value, lenient)
			return ok
		}
	case columnar.Int:
		unused := 64 - leaf.Bits
		return func(slot, value []byte) bool {
			n, ok := parseInt(value, lenient)
			if !ok && lenient {
				n, ok = parseRound(value)
			}
			putInt(slot, n)
			return ok && n<<unused>>unused == n
		}
	case columnar.Float:
		return func(slot, value []byte) bool {
			x, ok := parseFloat(value, lenient)
			if len(slot) == 8 {
				little.PutUint64(slot, math.Float64bits(x))
				return ok
			}
			single, err := strconv.ParseFloat(string(trimSpaces(value)), 32)
			little.PutUint32(slot, math.Float32bits(float32(single)))
			return ok && err == nil
		}
	case columnar.Decimal:
		return func(slot, value []byte) bool { return parseDecimal(slot, value, leaf, lenient) }
	case columnar.UUID:
		return parseUUID
	case columnar.Date, columnar.Time, columnar.Timestamp:
		return func(slot, value []byte) bool {
			n, ok := parseTemporal(trimSpaces(value), leaf, r)
			putInt(slot, n)
			return ok
		}
	}
	return func(_, _ []byte) bool { return false }
}

func putInt(slot []byte, n int64) {
	if len(slot) == 4 {
		little.PutUint32(slot, uint32(n))
	} else {
		little.PutUint64(slot, uint64(n))
	}
}

func trimSpaces(value []byte) []byte {
	if n := len(value); n > 0 && value[0] != ' ' && value[n-1] != ' ' {
		return value
	}
	return bytes.Trim(value, " ")
}

func isWord(value []byte, words ...string) bool {
	return slices.ContainsFunc(words, func(word string) bool { return len(word) == len(value) && strings.EqualFold(word, string(value)) })
}

func parseBool(value []byte, lenient bool) (_ byte, ok bool) {
	if string(value) == "true" || string(value) != "false" && (isWord(value, "true", "t", "yes") || lenient && isWord(value, "1", "y")) {
		return 1, true
	}
	return 0, string(value) == "false" || isWord(value, "false", "f", "no") || lenient && isWord(value, "0", "n")
}

// unsigned returns a number without its sign. It is not ok if that is empty, or if a spelling would be lost.
func unsigned(value []byte, lenient bool) (digits []byte, negative, ok bool) {
	if len(value) > 0 && (value[0] == '-' || value[0] == '+') {
		if value[0] == '+' && !lenient {
			return nil, false, false
		}
		value, negative = value[1:], value[0] == '-'
	}
	return value, negative, len(value) == 1 || len(value) > 1 && (lenient || value[0] != '0' || value[1]-'0' > 9)
}

// mostDigits always fit in 63 bits.
const mostDigits = 18

func parseInt(value []byte, lenient bool) (int64, bool) {
	value = trimSpaces(value)
	digits, negative, ok := unsigned(value, lenient)
	if len(digits) > mostDigits {
		n, err := strconv.ParseInt(string(value), 10, 64)
		return n, ok && err == nil
	}
	var n int64
	for _, b := range digits {
		if b -= '0'; b > 9 {
			return 0, false
		}
		n = 10*n + int64(b)
	}
	if negative {
		n = -n
	}
	return n, ok
}

// parseRound reads an integer such as 1e+05, as R writes one where that is shorter. One that is longer, such as awk's 1.23457e+06, was rounded.
func parseRound(value []byte) (int64, bool) {
	x, ok := parseFloat(value, false)
	if !ok || x != math.Trunc(x) || math.Abs(x) >= 1<<53 || !bytes.ContainsAny(value, "eE") {
		return 0, false
	}
	return int64(x), len(value) < len(strconv.FormatInt(int64(x), 10))
}

// exactPowers are the powers of ten that a double holds.
var exactPowers = [...]float64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15, 1e16, 1e17, 1e18, 1e19, 1e20, 1e21, 1e22}

func parseFloat(value []byte, lenient bool) (float64, bool) {
	// So many digits are exact in a double, and so their quotient with an exact power is rounded once.
	const exactDigits = 15
	value = trimSpaces(value)
	digits, negative, ok := unsigned(value, lenient)
	if !ok {
		return 0, false
	}
	if len(digits) <= exactDigits {
		n, decimals, point := int64(0), 0, 0
		for i, b := range digits {
			if b-'0' <= 9 {
				n = 10*n + int64(b-'0')
			} else if point++; b == '.' {
				decimals = len(digits) - 1 - i
			} else {
				point++
			}
		}
		if x := float64(n) / exactPowers[decimals]; point <= 1 && point < len(digits) && negative {
			return -x, true
		} else if point <= 1 && point < len(digits) {
			return x, true
		}
	}
	if isWord(digits, "nan") {
		return math.NaN(), true
	}
	x, err := strconv.ParseFloat(unsafe.String(&value[0], len(value)), 64)
	if err != nil || !isDecimal(digits) && !isWord(digits, "inf", "infinity") { // Go also reads 0x1p3 and 1_000.
		return 0, false
	}
	if x == 0 { // It may be too small for a double.
		mantissa, _, _ := strings.Cut(strings.ToLower(string(digits)), "e")
		return x, lenient || strings.Trim(mantissa, "0.") == ""
	}
	return x, lenient || math.Abs(x) < 1<<53 || bytes.ContainsAny(digits, ".eEiI") || keepsDigits(x, string(value))
}

// isDecimal reports whether a value has only the characters of a number in decimal notation.
func isDecimal(value []byte) bool {
	return !slices.ContainsFunc(value, func(b byte) bool { return b-'0' > 9 && b != '.' && b|0x20 != 'e' && b != '-' && b != '+' })
}

// keepsDigits reports whether a double is the integer that it was read from, or is printed as that.
func keepsDigits(x float64, integer string) bool {
	return strconv.FormatFloat(x, 'f', -1, 64) == integer || strconv.FormatFloat(x, 'f', 0, 64) == integer
}

// parseDecimal never rounds.
func parseDecimal(slot, value []byte, leaf *columnar.Leaf, lenient bool) bool {
	digits, negative, ok := unsigned(trimSpaces(value), lenient)
	whole, fraction, hasPoint := strings.Cut(string(digits), ".")
	if !ok || hasPoint && !lenient || whole+fraction == "" || strings.Trim(whole+fraction, "0123456789") != "" {
		return false
	}
	whole, fraction = strings.TrimLeft(whole, "0"), strings.TrimRight(fraction, "0")
	if len(whole) > leaf.Precision-leaf.Scale || len(fraction) > leaf.Scale {
		return false
	}
	n, ok := new(big.Int).SetString("0"+whole+fraction+strings.Repeat("0", leaf.Scale-len(fraction)), 10)
	if !ok {
		return false
	}
	if negative && n.Sign() > 0 {
		n.Sub(new(big.Int).Lsh(big.NewInt(1), uint(8*len(slot))), n)
	}
	if n.FillBytes(slot); !leaf.BigEndian() {
		slices.Reverse(slot)
	}
	return true
}

func parseUUID(slot, value []byte) bool {
	if len(value) != 36 || value[8] != '-' || value[13] != '-' || value[18] != '-' || value[23] != '-' {
		return false
	}
	_, err := hex.Decode(slot, slices.Concat(value[:8], value[9:13], value[14:18], value[19:23], value[24:]))
	return err == nil
}

// typeNames has the types that a user can state, and SQL's names for them.
var typeNames = map[string]string{
	"boolean": "", "int8": "tinyint", "int16": "smallint", "int32": "integer", "int64": "bigint", "float": "real", "double": "", "string": "varchar", "binary": "blob",
	"date": "", "time": "", "timestamp": "timestamptz", "timestamp_ntz": "", "uuid": "", "json": "",
}

// typeNamed returns the name that columnar.Declared has for a type. A list of such values keeps its [].
func typeNamed(given string) (string, error) {
	name, isList := strings.CutSuffix(strings.ToLower(given), "[]")
	for own, inSQL := range typeNames {
		if name == inSQL && name != "" {
			name = own
		}
	}
	var precision, scale int
	_, isNamed := typeNames[name]
	if _, err := fmt.Sscanf(name, "decimal(%d,%d)", &precision, &scale); !isNamed && err != nil {
		return "", fmt.Errorf("there is no type %q: choose from %s, or one like decimal(9,2)", given, sortedKeys(typeNames))
	}
	if isList {
		name += "[]"
	}
	return name, nil
}

// typeOf names a leaf's type for a message.
func typeOf(leaf *columnar.Leaf) string {
	switch leaf.Kind {
	case columnar.Int:
		return fmt.Sprintf("int%d", leaf.Bits)
	case columnar.Decimal:
		return fmt.Sprintf("decimal(%d,%d)", leaf.Precision, leaf.Scale)
	case columnar.Float:
		return map[int]string{4: "float", 8: "double"}[leaf.Width]
	case columnar.Timestamp:
		return map[bool]string{true: "timestamp", false: "timestamp_ntz"}[leaf.UTC]
	}
	return map[columnar.Kind]string{
		columnar.Bool: "boolean", columnar.String: "string", columnar.Binary: "binary", columnar.UUID: "uuid", columnar.Date: "date", columnar.Time: "time", columnar.Null: "which has only NULL",
	}[leaf.Kind]
}
