# An old timestamp in Spark's legacy calendar failed a query

`extract(year FROM ts)` failed on a timestamp before 1900 in Spark's legacy calendar, though 08eb69c1 had the right year.

**Found by.** An independent test of the fixes to [column meanings](exact-queries-on-meanings-are-now-refused.md).

**Cause.** Spark converts such a value by its own table for the writer's time zone, so we converted none. But in UTC only the days differ, as they do for dates. Spark 2 noted no zone, and a reader then takes its own, which for us is UTC.

**Fix.** Those are converted. For another zone we at first gave only the year, quarter and month, if no offset of up to 26 hours changed them.

We had Spark 4.0.1 write 3,000 times from the years 1 to 1950, alone and in a struct, in its three storage types. It read the same from our outputs as from its own queries, in all of 15 in UTC, and in one each for Manila and Anchorage, which crossed the date line.

**Other zones** are now converted too. The workers' own tables of zones differ from each other before 1970, so a script asks Spark how it shifts the times of each zone, and finds each change by bisection.
That gives 340 lines, 15 kB, and the same ones for Spark 3.3.4 and 4.0.1. We compared the result with the table in Spark 4.0.1 at the start, middle and end of each interval of its 602 zones: none of 26,034 times differed.
A zone that Java 17 does not know still fails, by a message that says so.

**Cost.** An output that has such a column beside a value computed from it may have both in the proleptic calendar.

**Test.** `test_old_legacy_times_in_utc_are_what_spark_reads` and `test_an_old_legacy_time_in_another_zone_is_what_spark_reads`.
