# The memo as a crate

The memo and the losses had 65 of the product's 212 bugs (model-labelled). Their rules were methods of `Versions`,
twelve files reached into the memo's fields, and eleven formed an import circle.

| Option | Outcome |
|---|---|
| Split the file by job | Done first. The fields stayed open, and the circle grew to 13 files |
| Pure rules, which are given facts and return effects | Not built. About 55 calls would need a wrapper. Awaiting the memo also decides which losses count as saved, so that effect cannot simply be put off |
| A trait for what the rules need of their node, with the rules on `dyn Keeper` | Chosen. The rules keep their text and the order of their effects, so the simulator's traces can check the move. The cost of the virtual calls was not measured |

`LossId` is a type with a constructor for each kind, and no enum, since stored memos do not say which kind an id is.
One table in `format.rs` makes the writer and the readers of formats 2 to 5. Stores 4 and 5 need no reader of their own.

`resolve_while_awaited` keeps its own name on the control socket. A daemon of 0.1.0 that has not been restarted would
carry out a `resolve_exactly` whose caller has gone.
