package verify

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"math/big"
	"strings"

	"github.com/parquet-go/parquet-go/format"
	"github.com/zeebo/xxh3"
)

// A fingerprint stands for a key. Each half is a sum with a term for each key
// column. One half would not do: billions of keys would collide in 64 bits, and
// a right output would be called wrong.
type fingerprint [2]uint64

// The low bits of each term of a fingerprint's second half are 1, so that the
// sum's low bits count the key columns that are not NULL.
const (
	countBits = 8
	countMask = 1<<countBits - 1
)

// A keyColumn gives equal keys equal terms, whichever side and file they are in.
type keyColumn struct {
	position int       // among its table's columns
	scale    int       // the finer of the two sides'
	salts    [3]uint64 // for the halves of a fingerprint, and for the key as a column of the output
	// isUsing is false for LEFT=RIGHT. isCoalesced is set if the output takes the column from either side.
	isUsing, isCoalesced bool
	// spellsUUIDs says that it is text, and that the other table's column has UUIDs.
	spellsUUIDs bool
}

// keyNames returns a key's name in both tables.
func keyNames(key string, left, right *table) (names [2]string, isUsing bool) {
	_, notLeft := left.column(key)
	_, notRight := right.column(key)
	before, after, hasSign := strings.Cut(key, "=")
	if hasSign && (notLeft != nil || notRight != nil) {
		return [2]string{before, after}, false
	}
	return [2]string{key, key}, true
}

// adoptKeyTypes lets each partition column that is a key take the other table's type, the left one first.
func adoptKeyTypes(on []string, left, right *table) {
	for _, key := range on {
		names, _ := keyNames(key, left, right)
		l, notLeft := left.column(names[0])
		r, notRight := right.column(names[1])
		if notLeft == nil && notRight == nil && !left.adoptType(l, right.Columns[r]) {
			right.adoptType(r, left.Columns[l])
		}
	}
}

// Checking any other key would take a second evaluator of SQL.
const aboutKeys = "verify checks only joins on plain columns, and none on expressions, members of structs, structs or lists"

var castsToUUID = map[string]bool{"STRING": true, "ENUM": true, "JSON": true}

// matchKeys finds the key columns of two tables.
func matchKeys(on []string, left, right *table, salt uint64) (keys [2][]keyColumn, err error) {
	if len(on) == 0 || len(on) > countMask {
		return keys, fmt.Errorf("name from 1 to %d key columns", countMask)
	}
	for i, name := range on {
		names, isUsing := keyNames(name, left, right)
		var positions [2]int
		for side, t := range []*table{left, right} {
			at, err := t.column(names[side])
			if err != nil {
				return keys, fmt.Errorf("%w; %s", err, aboutKeys)
			}
			if t.Columns[at].isGroup() || t.Columns[at].Repeated {
				return keys, fmt.Errorf("column %q of %s is nested; %s", name, t.Name, aboutKeys)
			}
			positions[side] = at
		}
		l, r := left.Columns[positions[0]], right.Columns[positions[1]]
		if l.Family == "" || r.Family == "" || l.Family != r.Family && !l.isNull() && !r.isNull() || !l.meansAs(r) {
			return keys, fmt.Errorf("key %q is %s on the left and %s on the right, which cannot be compared", name, l.withMeaning(), r.withMeaning())
		}
		salts := [3]uint64{mix(salt, uint64(3*i)), mix(salt, uint64(3*i+1)), mix(salt, uint64(3*i+2))}
		types := [2]string{l.Logical, r.Logical}
		for side, at := range positions {
			keys[side] = append(keys[side], keyColumn{
				position: at, scale: max(l.widest().Scale, r.widest().Scale), salts: salts, isUsing: isUsing,
				spellsUUIDs: castsToUUID[types[side]] && types[1-side] == "UUID",
			})
		}
	}
	return keys, nil
}

// accumulators returns those that add a leaf of type t to the halves of rows' fingerprints.
func (k keyColumn) accumulators(t valueType, halves [2][]uint64) []accumulator {
	second := k.hasher(t, k.salts[1])
	counted := func(v *values, hashes []uint64) {
		second(v, hashes)
		for i := range hashes {
			hashes[i] = hashes[i]&^countMask | 1
		}
	}
	return []accumulator{{sums: halves[0], hash: k.hasher(t, k.salts[0])}, {sums: halves[1], hash: counted}}
}

// coalescedInto returns the accumulator that adds a leaf of type t to the sums of a full join's keys.
func (k keyColumn) coalescedInto(sums []uint64, t valueType) accumulator {
	return accumulator{sums: sums, hash: k.hasher(t, k.salts[2])}
}

// withKey multiplies a row's hash by that of its coalesced keys, if it has any. They
// are a factor of their own, since they belong to neither the left row nor the right.
func withKey(hash, keySum uint64) uint64 {
	if keySum == 0 {
		return hash
	}
	return multiply(hash, mix(0, keySum)%prime)
}

// hasher returns a hashFunc that depends on what values mean, and not on how t stores them.
func (k keyColumn) hasher(t valueType, salt uint64) hashFunc {
	if k.spellsUUIDs {
		return spelledUUIDs(salt)
	}
	if t.Family == familyBytes {
		return contents(salt)
	}
	factor := new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(k.scale-t.Scale)), nil)
	return func(v *values, hashes []uint64) {
		var n big.Int
		for i, word := range v.words {
			switch {
			case t.Family == familyTimestamp && (int64(word) == math.MaxInt64 || int64(word) == -math.MaxInt64):
				hashes[i] = mix(mix(salt, word), salt) // DuckDB's infinities are the same in every unit, and equal no other time
			case t.Unsigned && int64(word) < 0:
				hashes[i] = hashNumber(n.Mul(n.SetUint64(word), factor), salt)
			case k.scale != t.Scale:
				hashes[i] = hashNumber(n.Mul(n.SetInt64(int64(word)), factor), salt)
			default:
				hashes[i] = mix(salt, word)
			}
		}
		for i, s := range v.spans {
			setLarge(&n, t, v.data[s.from:s.to])
			hashes[i] = hashNumber(n.Mul(&n, factor), salt)
		}
	}
}

// spelledUUIDs hashes text as contents does the UUID that it spells: 32 digits, with hyphens anywhere, perhaps in braces.
// Any other text equals no UUID.
func spelledUUIDs(salt uint64) hashFunc {
	return func(v *values, hashes []uint64) {
		for i, s := range v.spans {
			text := string(v.data[s.from:s.to])
			if strings.HasPrefix(text, "{") && strings.HasSuffix(text, "}") {
				text = text[1 : len(text)-1]
			}
			id, err := hex.DecodeString(strings.ReplaceAll(text, "-", ""))
			if err != nil {
				id = nil
			}
			hashes[i] = xxh3.HashSeed(id, salt)
		}
	}
}

func hashNumber(n *big.Int, salt uint64) uint64 {
	if n.IsInt64() {
		return mix(salt, uint64(n.Int64()))
	}
	return xxh3.HashSeed(n.Bytes(), salt+uint64(n.Sign()))
}

// setLarge sets n to a legacy timestamp in nanoseconds, or to a decimal in two's complement.
func setLarge(n *big.Int, t valueType, b []byte) {
	if t.Physical == format.Int96 {
		const julianEpoch, day = 2440588, 86400e9
		n.SetInt64(int64(int32(binary.LittleEndian.Uint32(b[8:]))) - julianEpoch)
		n.Mul(n, big.NewInt(day))
		n.Add(n, big.NewInt(int64(binary.LittleEndian.Uint64(b))))
		return
	}
	n.SetBytes(b)
	if len(b) > 0 && b[0] >= 0x80 {
		n.Sub(n, new(big.Int).Lsh(big.NewInt(1), uint(8*len(b))))
	}
}
