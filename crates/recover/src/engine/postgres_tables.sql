-- One row of JSON for each table and sequence, as `schema` reads them. Partitions count as their top table.
WITH RECURSIVE names AS (
    SELECT c.oid, json_build_object('schema', n.nspname, 'table', c.relname) AS name
    FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
), uniques AS (
    SELECT i.*, to_json(ARRAY(
        SELECT attname FROM unnest(i.indkey::int2[]) WITH ORDINALITY k (number, place)
        JOIN pg_attribute ON attrelid = i.indrelid AND attnum = number
        WHERE place <= i.indnkeyatts ORDER BY place)) AS names
    FROM pg_index i WHERE i.indisunique AND i.indisvalid AND i.indpred IS NULL AND i.indexprs IS NULL
), object_types (id) AS (
    SELECT 'oid'::regtype::oid
    UNION SELECT y.oid FROM pg_type y JOIN object_types ON id = y.typbasetype OR (id = y.typelem AND y.typlen = -1)
), hidden_ties (id) AS (
    SELECT tgrelid::regclass FROM pg_trigger WHERE tgenabled IN ('A', 'R')
    UNION SELECT ev_class FROM pg_rewrite WHERE ev_enabled IN ('A', 'R')
    UNION SELECT conrelid FROM pg_constraint WHERE contype = 'x' AND condeferrable
    UNION SELECT conrelid FROM pg_constraint JOIN pg_class c ON c.oid IN (conrelid, confrelid)
        WHERE c.relispartition AND conparentid = 0 AND (contype = 'f' OR condeferrable)
)
SELECT CASE t.relpersistence WHEN 'u' THEN 'unlogged' ELSE 'table' END, json_build_object(
    'name', names.name,
    'identity', concat_ws('/',
        (SELECT system_identifier FROM pg_control_system()), (SELECT timeline_id FROM pg_control_checkpoint()),
        (SELECT oid FROM pg_database WHERE datname = current_database()), t.oid),
    'partitions', ARRAY(SELECT relid::oid::int8 FROM pg_partition_tree(t.oid) WHERE isleaf AND level > 0),
    'is_partitioned', t.relkind = 'p',
    'is_internal', n.nspname = 'pg_catalog',
    'has_primary_key', EXISTS (SELECT FROM pg_index WHERE indrelid = t.oid AND indisprimary),
    'columns', ARRAY(
        SELECT json_build_object(
            'name', a.attname, 'type', format_type(a.atttypid, a.atttypmod), 'not_null', a.attnotnull,
            'is_object', a.atttypid IN (SELECT id FROM object_types),
            'sequence', (
                SELECT names.name FROM pg_sequence s JOIN names ON names.oid = s.seqrelid
                WHERE s.seqincrement > 0 AND s.seqrelid IN (
                    SELECT objid FROM pg_depend
                    WHERE classid = 'pg_class'::regclass AND refobjid = t.oid AND refobjsubid = a.attnum AND deptype = 'i'
                    UNION ALL
                    SELECT refobjid FROM pg_depend JOIN pg_attrdef d ON classid = 'pg_attrdef'::regclass AND objid = d.oid
                    WHERE d.adrelid = t.oid AND d.adnum = a.attnum AND pg_get_expr(d.adbin, t.oid) LIKE 'nextval(%')
                LIMIT 1))
        FROM pg_attribute a
        WHERE a.attrelid = t.oid AND a.attnum > 0 AND NOT a.attisdropped AND a.attgenerated = ''
        ORDER BY a.attnum),
    'uniques', ARRAY(SELECT names FROM uniques WHERE indrelid = t.oid ORDER BY indisprimary DESC, indkey::text),
    'has_other_uniques', EXISTS (
        SELECT FROM pg_index WHERE indrelid = t.oid
            AND (indisexclusion OR indisunique AND (indpred IS NOT NULL OR indexprs IS NOT NULL))),
    'has_hidden_ties', t.oid IN (SELECT coalesce(pg_partition_root(id), id)::oid FROM hidden_ties),
    'references', ARRAY(
        SELECT json_build_object(
            'parent', (SELECT name FROM names WHERE oid = f.confrelid),
            'columns', ARRAY(
                SELECT attname FROM unnest(f.conkey) WITH ORDINALITY k (number, place)
                JOIN pg_attribute ON attrelid = f.conrelid AND attnum = number ORDER BY place),
            'to', ARRAY(
                SELECT attname FROM unnest(f.confkey) WITH ORDINALITY k (number, place)
                JOIN pg_attribute ON attrelid = f.confrelid AND attnum = number ORDER BY place),
            'spelt_alike', ARRAY(
                SELECT CASE
                    WHEN o.oprnamespace <> 'pg_catalog'::regnamespace OR o.oprname <> '=' OR EXISTS (
                        SELECT FROM pg_collation l
                        WHERE l.oid IN (c.attcollation, p.attcollation) AND NOT l.collisdeterministic) THEN 'none'
                    WHEN ARRAY[o.oprleft, o.oprright]::regtype[] <@ '{int2,int4,int8}'
                        OR ARRAY[c.atttypid, p.atttypid]::regtype[] <@ '{int2,int4,int8,numeric}'
                        OR o.oprleft = o.oprright
                            AND o.oprleft::regtype = ANY ('{text,bpchar,uuid,bytea,bool,date,time,timestamp,timestamptz,anyenum}'::regtype[])
                        THEN 'all'
                    ELSE 'none' END
                FROM unnest(f.conkey, f.confkey, f.conpfeqop) WITH ORDINALITY k (own, theirs, equals, place)
                JOIN pg_attribute c ON c.attrelid = f.conrelid AND c.attnum = own
                JOIN pg_attribute p ON p.attrelid = f.confrelid AND p.attnum = theirs
                JOIN pg_operator o ON o.oid = equals ORDER BY place))
        FROM pg_constraint f WHERE f.conrelid = t.oid AND f.contype = 'f' AND f.conparentid = 0))::text
FROM pg_class t JOIN pg_namespace n ON n.oid = t.relnamespace JOIN names ON names.oid = t.oid
WHERE t.relkind IN ('r', 'p') AND t.relpersistence <> 't' AND (NOT t.relispartition OR t.relpersistence = 'u')
    AND (n.nspname NOT IN ('pg_catalog', 'information_schema') OR t.relname = 'pg_largeobject')
UNION ALL
SELECT 'prepared', gid FROM pg_prepared_xacts WHERE database = current_database()
UNION ALL
SELECT 'sequence', json_build_object('name', name, 'last', pg_sequence_last_value(oid), 'cycles', seqcycle)::text
FROM pg_class JOIN names USING (oid) JOIN pg_sequence ON seqrelid = oid WHERE relpersistence <> 't'
UNION ALL
SELECT 'view', name::text FROM pg_class JOIN names USING (oid) WHERE relkind = 'm' AND relispopulated
UNION ALL
SELECT 'cluster', system_identifier::text FROM pg_control_system()
ORDER BY 1, 2
