# U361: A foreign key between unlike values carried no conflict

Status: fixed
Found by: reading, before any release had it.

## How it showed

Both sides sold under the date 2020-01-02, and the loser's payment referred to that by a timestamp. The sale was in conflict, but the payment
got SQL, and so went in against the winner's sale. The list looked whole.

## Cause

Foreign keys were followed by the values' text. Equal values can be spelt differently even in one type, as with `1 day` and `24 hours`.

## Fix

Text is trusted only for a short list of types, operators, collations and affinities. Any other value may refer to every row of its parent table.
It is held back, with a named gap, if any of those is in conflict. See [the choices](../recover.md#conflicts-spread).

## Test

`postgres_pays_for_no_sale_of_the_winners_whatever_the_keys_types`, `sqlite_pays_for_no_sale_of_the_winners_whatever_the_keys_affinities` and
`a_sale_stays_while_the_winner_may_refer_to_it_by_an_unlike_key`.
