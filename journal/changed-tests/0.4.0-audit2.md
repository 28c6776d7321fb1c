# A test that changed with the entry for a lone sale

[Checked by somebody who did not write it](0.4.0-third-check.md#from-b3401074-to-334c9366). See [Q242](../bugs/Q242-a-lone-sale-that-goes-bad-leaves-no-entry.md).

| Test | Change | Why |
|---|---|---|
| `fleet_audit::the_archive_remembers_an_open_case_that_no_log_has` | The block that rots was written before the cut. The test also demands that no log has `lost` | A block from the cut is now logged, so the archive would have nothing to remember. The old steps are in the test of Q242 |
