# `recover` keeps SQLite's virtual indexes up to date, or writes no SQL

## The problem

The SQL runs with triggers off, and the tables behind a virtual table got none. So a full-text index lacked the loser's rows, and the application's next delete gave `database disk image is malformed` ([U226](bugs/U226-full-text-index-left-stale.md)).
Rows that live only in an FTS table or an R-tree were listed raw, and not put back.

## The options

| Option | |
|---|---|
| Tell the user to rebuild | It was the first answer. A contentless index and an R-tree cannot be rebuilt |
| Apply the rows behind the index | Right only if the winner has not touched the index, and nothing is in conflict |
| Always rebuild | Wrong for an index of some rows, or of other text than is stored |
| Treat each index as a table | A row with a text key gets another rowid on the winner, so its entry would point at another sale. A sale in conflict would leave its entry behind |
| Leave all triggers on | A log that they write would get each row twice |
| Read a contentless index's terms through `fts5vocab` | Stems and trigrams do not give the text back |
| **One of these for each index, where it is sure to be right** | Chosen |

## The rules

1. An index with external content is rebuilt, if `integrity-check` finds that it matches that content on both sides. The check also shows that `sqlite3` has its tokenizer.
2. Otherwise, if a trigger on an insert names it, the SQL makes temporary copies of its triggers. Those fire while all others are off. Each must name no other table, so that the order of the changes does not matter.
   The index's own rows stay in the list as a gap, since the application may also write them.
3. Otherwise the tables that it is made from get no SQL. If those are not known, and the loser has changed the index, no table does. Its rows are listed, where they can be read.

Beside an index that is not rebuilt, an update that the SQL would do as a delete and an insert is held back. It could change the rowid, and the application may have no trigger for a delete.

Names are found among the words of the schema's text, so a column that is called like a table holds back too much, and never too little.
A temporary trigger may call `writefile`, and root applies the SQL. So a copy is made only of a text that is one trigger, and whose original compiles too.

## What failed

An index that the application fills, and that has its own content, was first changed like any table. An independent check with 350 random schemas found 14 in which a search then gave another sale, or missed one ([U571](bugs/U571-an-applications-index-names-another-sale.md)).
What ties such an entry to its sale is only in the application's code. So that index now holds all the SQL back, although it may have nothing to do with the sales.
