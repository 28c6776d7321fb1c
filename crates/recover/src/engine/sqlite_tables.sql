-- One line of JSON for each table, as `schema::Table` reads it. Names are not case-sensitive here.
WITH affinities AS MATERIALIZED (
    SELECT t.name AS owner, c.name, CASE
        WHEN c.type LIKE '%int%' THEN 'numeric'
        WHEN c.type LIKE '%char%' OR c.type LIKE '%clob%' OR c.type LIKE '%text%' THEN 'text'
        WHEN c.type LIKE '%blob%' OR c.type = '' OR (t.strict AND c.type LIKE 'any') THEN 'none'
        WHEN c.type LIKE '%real%' OR c.type LIKE '%floa%' OR c.type LIKE '%doub%' THEN 'real'
        ELSE 'numeric' END AS affinity
    FROM pragma_table_list AS t, pragma_table_xinfo(t.name) AS c WHERE t.schema = 'main' AND t.type = 'table'
)
SELECT json_object(
    'name', json_object('schema', 'main', 'table', t.name),
    'is_internal', json(iif(t.type = 'shadow', 'true', 'false')),
    'has_primary_key', json(iif(EXISTS (SELECT 1 FROM pragma_table_info(t.name) WHERE pk), 'true', 'false')),
    'has_other_uniques', json(iif(EXISTS (
        SELECT 1 FROM pragma_index_list(t.name) AS i
        WHERE i."unique" AND (i.partial OR EXISTS (SELECT 1 FROM pragma_index_info(i.name) WHERE name IS NULL))
        ), 'true', 'false')),
    'columns', (
        SELECT json_group_array(json_object('name', name, 'type', type, 'not_null', json(iif("notnull", 'true', 'false'))))
        FROM pragma_table_info(t.name)),
    'uniques', (
        SELECT json_group_array(json(names)) FROM (
            SELECT 0 AS rank, json_group_array(name) AS names
            FROM (SELECT name FROM pragma_table_info(t.name) WHERE pk ORDER BY pk)
            UNION ALL
            SELECT 1, (SELECT json_group_array(name) FROM pragma_index_info(i.name))
            FROM pragma_index_list(t.name) AS i
            WHERE i."unique" AND NOT i.partial AND i.origin <> 'pk'
                AND NOT EXISTS (SELECT 1 FROM pragma_index_info(i.name) WHERE name IS NULL)
            ORDER BY 1, 2)
        WHERE names <> '[]'),
    'references', (
        SELECT json_group_array(json(reference)) FROM (
            SELECT json_object(
                'parent', json_object('schema', 'main', 'table', p.name),
                'columns', json_group_array(f."from"),
                'to', json_group_array(c.name),
                'collations', json_group_array(coalesce((
                    SELECT k.coll FROM pragma_index_list(p.name) AS i, pragma_index_xinfo(i.name) AS k
                    WHERE i."unique" AND k.key AND k.name = c.name ORDER BY upper(k.coll) = 'BINARY'), 'BINARY')),
                'spelt_alike', json_group_array(CASE
                    WHEN EXISTS (
                        SELECT 1 FROM pragma_index_list(p.name) AS i, pragma_index_xinfo(i.name) AS k
                        WHERE i."unique" AND k.name = c.name AND upper(k.coll) NOT IN ('BINARY', 'NOCASE', 'RTRIM')
                        ) THEN 'none'
                    WHEN theirs.affinity = own.affinity OR theirs.affinity = 'none' THEN 'all'
                    WHEN theirs.affinity = 'text' THEN 'all_but_numbers'
                    WHEN theirs.affinity = 'numeric' THEN 'all_but_text'
                    WHEN theirs.affinity = 'real' THEN 'fractions'
                    ELSE 'none' END)) AS reference
            FROM pragma_foreign_key_list(t.name) AS f
            JOIN sqlite_schema AS p ON p.type = 'table' AND p.name = f."table" COLLATE NOCASE
            JOIN pragma_table_xinfo(p.name) AS c
                ON iif(f."to" IS NULL, c.pk = f.seq + 1, c.name = f."to" COLLATE NOCASE)
            LEFT JOIN affinities AS own ON own.owner = t.name AND own.name = f."from"
            LEFT JOIN affinities AS theirs ON theirs.owner = p.name AND theirs.name = c.name
            GROUP BY f.id)))
FROM pragma_table_list AS t
WHERE t.schema = 'main' AND t.type IN ('table', 'shadow') AND t.name NOT LIKE 'sqlite\_%' ESCAPE '\'
    AND t.name <> 'twinvol_applied'
ORDER BY t.name;
