# Groups and unions turned Int128 into bytes

After a group, a union or `CASE`, Polars read its `Int128` as 16 raw bytes.

An independent test of the fixes to [column meanings](../meaning-in-the-type.md) found it.

The kernels dropped the fixed width. `meaning.Describable` restores it.

That fix had landed before this report was taken up, and the report's script holds with it.
