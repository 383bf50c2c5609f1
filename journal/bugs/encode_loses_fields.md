# Encode dropped exported fields without a word

**How it showed.** An independent review sent two embedded structs that share a field's name, a struct that embeds a time, and a struct with no exported field inside an interface. Fields arrived as zero.

**Cause.** The check looked at the static type alone, and through `reflect.VisibleFields`, which leaves out just the fields that the encoding does.

**Fix.** `checkKept` looks inside interfaces. A struct that has a name twice, or embeds a type with an encoding of its own, is encoded and decoded on trial, and refused if a field that was set comes back empty. So a program that hides a field which it never sets still runs. `Decode` refuses a map whose keys have become equal, and its comment says which types an `any` gets: the bytes name no Go type, and a new process could not make one from a name.

**Test.** `TestAValueThatWouldChangeIsRefusedAndNoOther`, `TestEncodeRefusesAStructOfWhichNothingWouldBeKept`.

**Cost.** A value with an interface or a time in it is walked once more, and one of those structs is encoded twice and decoded once. For other types the check is now made once, and not on every call.

**Review.** Two more structs lost fields silently: one that embeds a pointer to its own type, and one that embeds an unexported type which is no struct and has an encoding of its own. Both are now encoded on trial too, and are in the same test.

A second review found that the keys `"1,keyasint"` and `"01,keyasint"` hid each other unnoticed; they now count as one name. And the trial panicked on a struct that embeds a pointer to a time, which never could be decoded. That now gets a sentence: `TestAStructThatEmbedsAPointerToATimeFailsTheJobWithASentence`.
