# With `--type`, a stock of `25.000` was stored as 25

**Found by** a model tester of imports, with a tab-separated file from a spreadsheet with a decimal comma.

**Cause.** An explicit type ended the inference before its check for points that may separate digit groups. Files with `|` had no such check.

**Fix.** The check applies to the types `integer` and `float` too, and to `|`. A cell of the type `json` is also refused if it has a placeholder, as a JSON line is.

A file with commas had the same fault: `12` and `1.200` became 12 and 1.2. Three decimals are common there, so it is refused only if the column also has an integer and one of those
numbers ends with a zero. Neither a fixed precision nor the shortest form gives both. Otherwise `25.000` with the type `integer` gets a warning.

**Cost.** Such a file, and one with `|` whose floats all have three decimals, needs `--decimal-separator`.

**Tests.** `explicit_type_does_not_resolve_an_ambiguous_point`, `digit_groups_between_commas_are_reported`, `json_cell_takes_no_placeholder`.
