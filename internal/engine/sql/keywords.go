package sql

import "strings"

// DuckDB's keywords. TestKeywordsAreReadAsDuckDBReadsThem, in test/queries, tries each.
var (
	// reserved words name a column or a table only in double quotes.
	reserved = wordSet(`
		all analyse analyze and anti any array as asc asof asymmetric at authorization binary both by case cast check collate collation column concurrently
		constraint create cross default deferrable desc describe distinct do else end except false fetch for foreign freeze from full glob group having ilike
		in initially inner intersect into is isnull join lambda lateral leading left like limit natural not notnull null offset on only or order outer
		overlaps pivot pivot_longer pivot_wider placing positional primary qualify references returning right select semi show similar some summarize
		symmetric table tablesample then to trailing true union unique unpack unpivot using variadic verbose when where window with`)

	// suffixes could go on with an expression, so they name its column only after AS.
	suffixes = wordSet(`
		centuries century day days decade decades escape exclude export_state filter hour hours ignore microsecond microseconds millennia millennium
		millisecond milliseconds minute minutes month months over precision quarter quarters rename replace respect second seconds varying week weeks within
		without year years`)

	// otherKeywords differ from other names only in that DuckDB quotes them in the names that it makes up for columns.
	otherKeywords = wordSet(`
		abort absolute access action add admin after aggregate also alter always approx assertion assignment attach attribute backward before begin between
		bigint bit boolean cache call called cascade cascaded catalog chain char character characteristics checkpoint class close cluster coalesce columns
		comment comments commit committed compression configuration conflict connect connection constraints content continue conversion copy cost csv cube
		current cursor cycle data database deallocate dec decimal declare defaults deferred definer delete delimiter delimiters depends destroy detach
		dictionary disable discard disconnect distance document domain double drop each enable encoding encrypted enum error event exact excluding exclusive
		execute exists explain export extension extensions external extract family first float following force forward function functions generated global
		grant granted grouping grouping_id groups handler header hold identity if immediate immutable implicit import include including increment index
		indexes inherit inherits inline inout input insensitive insert install instead int integer interval invoker isolation json key label language large
		last leakproof level listen load local location lock locked logged macro map mapping match matched materialized maxvalue merge method minvalue mode
		move name names national nchar nearest new next no none nothing notify nowait nullif nulls numeric object of off oids old operator option options
		ordinality others out overlay overriding owned owner parallel parser partial partition partitioned passing password percent persistent plans policy
		position pragma preceding prepare prepared preserve prior privileges procedural procedure program publication quote range read real reassign recheck
		recursive ref referencing refresh register reindex relative release repeatable replica reset resource resources restart restrict returns revoke role
		rollback rollup row rows rule sample savepoint schema schemas scope scroll search secret secure security sequence sequences serializable server
		session set setof sets share similarity simple skip smallint snapshot sorted source sql stable standalone start statement statistics stdin stdout
		storage stored strict strip struct subscription substring sysid system tables tablespace target temp template temporary text ties time timestamp
		transaction transform treat trigger trim truncate trusted try_cast tuple type types unbounded uncommitted unencrypted unknown unlisten unlogged until
		update use user vacuum valid validate validator value values varchar variable version view views virtual volatile whitespace work wrapper write xml
		xmlattributes xmlconcat xmlelement xmlexists xmlforest xmlnamespaces xmlparse xmlpi xmlroot xmlserialize xmltable yes zone`)
)

func wordSet(words string) map[string]bool {
	set := map[string]bool{}
	for word := range strings.FieldsSeq(words) {
		set[word] = true
	}
	return set
}
