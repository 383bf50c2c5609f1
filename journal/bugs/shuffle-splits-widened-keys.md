# Keys that came out of a Python shuffle equal lay on two ranks

**How it showed.** An independent review shuffled by structs whose members were in another order on some ranks, and by decimals against floats.

**Cause.** Rows were routed by each rank's own type, and widened only on arrival: structs by name, and decimals with rounding.

**Fix.** Rows are widened first, and a widening that changes a value raises. A struct's hash is the sum of its members', to which NULL adds nothing, so two separate shuffles agree too.

**Test.** `struct_keys` in `python/tests/programs/tables.py`, and `test_a_mistake_fails_the_job_at_once`.

**Cost.** Structs that have the same values in other members go to one rank.
