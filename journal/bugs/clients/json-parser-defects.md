# JSON: one legal map was refused, and three invalid forms were accepted

**Found by** model testers of the clients and the connectors. One map key, `$serde_json::private::RawValue`, made a whole export impossible to import.

**Cause.** `serde_json`'s `RawValue` rejects text with that member. Derived structs also accept arrays, and derived enums objects.
A status query by id ignored `key_scope` and `key_retention_ms`.

**Fix.** `RawText` takes a value's text from the same deserializer without that check. `Strict` wraps every document and array item.
`op` must be a string, and the key options are refused beside an id.

**Tests.** `field_name_that_the_json_library_reserves_is_an_ordinary_one`, `array_is_no_request_and_no_line` and two cases of
`errors_name_the_operation_and_the_cause`. All failed before.

**Cost.** `RawText` uses a name that the library does not document; every JSON test fails if that changes. Escaping the key in exports
would not work, because the library decodes escapes first.
