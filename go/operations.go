package stampede

import (
	"strconv"
	"time"
)

// Row holds the fields of a row. A value that was read is nil, or a bool, int64, float64, string, []byte,
// []any or Row. A written one may also be any other number, slice or map with string keys, or a Placeholder.
type Row = map[string]any

// Placeholder stands for a value that the commit supplies, at any depth of a written value.
type Placeholder struct{ json string }

// CommitTime is the commit timestamp, as an integer in microseconds since 1970.
var CommitTime = Placeholder{`{"$commit_time":true}`}

// ChosenBy returns the sort key that the FirstOf of the operation at operationIndex chooses.
func ChosenBy(operationIndex int) Placeholder {
	return Placeholder{`{"$chosen":` + strconv.Itoa(operationIndex) + `}`}
}

// Condition is a test of a row. A comparison with an absent field is false, unless it has a default.
type Condition struct {
	test                  string
	field                 string
	operand, defaultValue any
	hasDefault            bool
}

// Exists requires that the row exists, or that it is absent.
func Exists(exists bool) Condition { return Condition{test: "exists", operand: exists} }

// HasVersion requires the version of the row. An absent row has version 0.
func HasVersion(version uint64) Condition { return Condition{test: "version", operand: version} }

// Eq requires that field equals operand.
func Eq(field string, operand any) Condition {
	return Condition{test: "eq", field: field, operand: operand}
}

// Ne requires that field differs from operand.
func Ne(field string, operand any) Condition {
	return Condition{test: "ne", field: field, operand: operand}
}

// Lt requires that field is less than operand.
func Lt(field string, operand any) Condition {
	return Condition{test: "lt", field: field, operand: operand}
}

// Lte requires that field is at most operand.
func Lte(field string, operand any) Condition {
	return Condition{test: "lte", field: field, operand: operand}
}

// Gt requires that field is greater than operand.
func Gt(field string, operand any) Condition {
	return Condition{test: "gt", field: field, operand: operand}
}

// Gte requires that field is at least operand.
func Gte(field string, operand any) Condition {
	return Condition{test: "gte", field: field, operand: operand}
}

// WithDefault returns the comparison with the value to compare if the row or the field is absent.
func (c Condition) WithDefault(value any) Condition {
	c.defaultValue, c.hasDefault = value, true
	return c
}

// Operation is a Get, Scan, Check, Put, Insert, Update or Delete.
//
// A Key or a SortKey may hold any bytes. Label becomes that of the Error if the operation is the first one
// that fails. With ReturnOnFailure, the Error of a false condition has the row. TTL is the lifetime of the
// written row, and OnExpire applies atomically with its expiry.
type Operation interface{ writeMembers(e *encoder) }

// ExpiryUpdate holds additions to another row with the Key of the expiring row.
type ExpiryUpdate struct {
	Table string
	// SortKey is nil, a string, a []byte or the result of ChosenBy.
	SortKey any
	Add     map[string]int64
}

// Get reads a row and its version.
type Get struct{ Table, Key, SortKey string }

// Scan reads one page of the rows with one Table and Key.
type Scan struct {
	Table, Key string
	// Start is inclusive, and End is exclusive. An empty one is no bound.
	Prefix, Start, End string
	Limit              int
	Reverse            bool
	// Cursor is that of the previous page.
	Cursor string
}

// Check requires that conditions hold for a row.
type Check struct {
	Table, Key, SortKey string
	If                  []Condition
	Label               string
	ReturnOnFailure     bool
}

// Delete deletes a row if it exists.
type Delete Check

// Put creates or replaces a row.
type Put struct {
	Table, Key, SortKey string
	Row                 Row
	If                  []Condition
	TTL                 time.Duration
	OnExpire            []ExpiryUpdate
	Label               string
	ReturnOnFailure     bool
}

// Insert creates a row, which must be absent. It takes no conditions.
type Insert Put

// Update changes fields, and creates the row if it is absent.
//
// A nil OnExpire keeps the expiry updates of the row, and an empty one removes them. A nil FirstOf selects the row
// of SortKey, and an empty one is invalid. So start a list that may stay empty with make, not with nil.
type Update struct {
	Table, Key, SortKey string
	// FirstOf holds sort keys in place of SortKey. The update applies to the first row whose conditions hold.
	FirstOf         []string
	Set             Row
	Add             map[string]int64
	Remove          []string
	Append          map[string][]any
	If              []Condition
	TTL             time.Duration
	OnExpire        []ExpiryUpdate
	Label           string
	ReturnOnFailure bool
}

func (o Get) writeMembers(e *encoder) {
	e.writeCheck("get", Check{Table: o.Table, Key: o.Key, SortKey: o.SortKey})
}

func (o Scan) writeMembers(e *encoder) {
	e.writeCheck("scan", Check{Table: o.Table, Key: o.Key})
	e.writeOptionalKey("prefix", o.Prefix)
	e.writeOptionalKey("start", o.Start)
	e.writeOptionalKey("end", o.End)
	e.writeInteger("limit", int64(o.Limit))
	e.writeFlag("reverse", o.Reverse)
	e.writeText("cursor", o.Cursor)
}

func (o Check) writeMembers(e *encoder)  { e.writeCheck("check", o) }
func (o Delete) writeMembers(e *encoder) { e.writeCheck("delete", Check(o)) }
func (o Put) writeMembers(e *encoder)    { e.writePut("put", o) }
func (o Insert) writeMembers(e *encoder) { e.writePut("insert", Put(o)) }

func (o Update) writeMembers(e *encoder) {
	e.writeCheck("update", Check{o.Table, o.Key, o.SortKey, o.If, o.Label, o.ReturnOnFailure})
	e.writeExpiry(o.Key, o.TTL, o.OnExpire)
	if o.OnExpire != nil && len(o.OnExpire) == 0 {
		e.writeName("on_expire").writeRaw("[]")
	}
	if o.FirstOf != nil && len(o.FirstOf) == 0 {
		e.recordError("FirstOf is empty: at least 1 sort key is required")
	}
	writeArray(e, "first_of", o.FirstOf, e.writeKey)
	writeOptionalRow(e, "set", o.Set)
	writeOptionalRow(e, "add", o.Add)
	writeArray(e, "remove", o.Remove, e.writeString)
	writeOptionalRow(e, "append", o.Append)
}

func (e *encoder) writeCheck(name string, o Check) {
	e.writeText("op", name)
	e.writeName("table").writeString(o.Table)
	e.writeName("key").writeKey(o.Key)
	e.writeOptionalKey("sort_key", o.SortKey)
	writeArray(e, "if", o.If, e.writeCondition)
	e.writeText("label", o.Label)
	e.writeFlag("return_on_failure", o.ReturnOnFailure)
}

func (e *encoder) writePut(name string, o Put) {
	e.writeCheck(name, Check{o.Table, o.Key, o.SortKey, o.If, o.Label, o.ReturnOnFailure})
	e.writeExpiry(o.Key, o.TTL, o.OnExpire)
	writeRow(e.writeName("row"), o.Row)
}

func (e *encoder) writeCondition(condition Condition) {
	e.writeRaw("{")
	if condition.test != "exists" && condition.test != "version" {
		e.writeName("field").writeString(condition.field)
	}
	e.writeName(condition.test).writeValue(condition.operand)
	if condition.hasDefault {
		e.writeName("default").writeValue(condition.defaultValue)
	}
	e.writeRaw("}")
}

func (e *encoder) writeExpiry(key string, ttl time.Duration, updates []ExpiryUpdate) {
	e.writeDuration("ttl_ms", ttl)
	writeArray(e, "on_expire", updates, func(update ExpiryUpdate) {
		e.writeRaw("{")
		e.writeCheck("update", Check{Table: update.Table, Key: key})
		e.writeName("sort_key").writeValue(update.SortKey)
		writeRow(e.writeName("add"), update.Add)
		e.writeRaw("}")
	})
}

// writeTransaction ends the header, and writes operations as the body.
func (e *encoder) writeTransaction(operations []Operation) {
	e.startBody()
	e.writeName("operations").writeRaw("[")
	for _, operation := range operations {
		e.writeSeparator()
		e.writeRaw("{")
		operation.writeMembers(e)
		e.writeRaw("}")
	}
	e.writeRaw("]")
}
