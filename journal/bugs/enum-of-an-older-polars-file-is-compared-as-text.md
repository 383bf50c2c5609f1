# An enum of Polars 1.16 was compared as text

`e > 'low'` lacked `high`, in a file of Polars 1.16 or earlier.

**Found by** an independent test of the clients, on four releases.

**Cause.** Those releases only mark the field, and keep the order in the dictionary. We knew the later marks, which list the values.

**Fix.** Such a column counts as ordered categories, whose order is read from the dictionaries. The mark is not copied to an output.

**Test.** `test_an_enum_of_polars_1_16_has_the_order_of_its_dictionary`.

**Cost.** A job that only passes such a column on is refused, as for ordered categories of pandas. Before, its output had the mark and a dictionary in another order. To try: where the dictionaries give one list, describe the output's column as today's enum. `test_an_enum_of_polars_1_16_is_passed_on` is expected to fail.
