# Go dropped an empty `OnExpire`, and stored a `json.Number` as a string

**Found by** a model tester of the clients. An emptied hold kept its old expiry updates, and returned its units a second time. Java could not express an empty list.

**Cause.** The encoder omitted every empty slice, and chose the type of a value by its kind.

**Fix.** An `Update` sends an empty list that is not nil. Java has `clearExpiryUpdates`. A `json.Number` is an integer or a float, or is rejected. It costs nothing.

**Limit.** A nil `FirstOf` or `OnExpire` is the zero value of the field, so Go cannot tell it from an option that was never set.

**Tests.** `test_empty_list_removes_the_expiry_updates`, `test_parsed_json_numbers_are_stored_as_numbers`.
