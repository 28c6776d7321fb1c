# A test that went with U226

`a_full_text_index_is_a_gap_that_says_to_rebuild_it` asked for a gap that tells the user to rebuild an index with external content. The SQL now rebuilds that, so there is no gap.
`the_sql_keeps_a_full_text_index_up_to_date` has the same database and the same query, without the rebuild by hand, and asks that there is no gap.
