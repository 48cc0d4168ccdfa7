package stampede

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"math"
	"strconv"
	"strings"
	"time"
)

// response has the members of all responses of the native library.
type response struct {
	requestID uint64
	// HasConflict is not nil if the request waits for "start".
	HasConflict *bool `json:"has_conflict"`

	Failure *jsonFailure
	Commit  *struct {
		Results       []jsonItem
		IsReplay      bool   `json:"is_replay"`
		AttemptCount  int    `json:"attempt_count"`
		TransactionID string `json:"transaction_id"`
	}
	Status *struct {
		Outcome         Outcome
		Error           *jsonFailure
		CoveredPeriodMs uint64 `json:"covered_period_ms"`
	}
	AttemptCount           int `json:"attempt_count"`
	Results, Rows, Changes []jsonItem
	Key, Cursor            string
	LostCount              uint64 `json:"lost_count"`
	ResolvedTimeUs         int64  `json:"resolved_time_us"`
}

// jsonItem is a result, a scanned row or a change.
type jsonItem struct {
	Key           any        `json:"key"`
	SortKey       any        `json:"sort_key"`
	Row           Row        `json:"row"`
	Version       uint64     `json:"version"`
	TTLMs         *uint64    `json:"ttl_ms"`
	Rows          []jsonItem `json:"rows"`
	Cursor        string     `json:"cursor"`
	Kind          ChangeKind `json:"kind"`
	Table         string     `json:"table"`
	TransactionID string     `json:"transaction_id"`
	Partition     int        `json:"partition"`
	Position      string     `json:"position"`
	CommitTimeUs  int64      `json:"commit_time_us"`
}

type jsonFailure struct {
	Kind                 ErrorKind
	Code, Message, Label string
	OperationIndex       *int `json:"operation_index"`
	Rows                 []Row
	AttemptCount         int    `json:"attempt_count"`
	TransactionID        string `json:"transaction_id"`
	IdempotencyKey       struct {
		Name, Scope string
		RetentionMs uint64 `json:"retention_ms"`
	} `json:"idempotency_key"`
}

// parseResponse returns a failure as an *Error that wraps contextError.
func parseResponse(text []byte, contextError error) (*response, error) {
	var result response
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	if err := decoder.Decode(&result); err != nil {
		return nil, &Error{Kind: ErrOutcomeUnknown, Code: "outcome_unknown", Message: "invalid response: " + err.Error()}
	}
	if result.Failure != nil {
		return nil, decodeFailure(result.Failure, contextError)
	}
	return &result, nil
}

func decodeFailure(failure *jsonFailure, contextError error) *Error {
	if failure == nil {
		return nil
	}
	key := failure.IdempotencyKey
	return &Error{
		Kind:           failure.Kind,
		Code:           failure.Code,
		Message:        failure.Message,
		OperationIndex: failure.OperationIndex,
		Label:          failure.Label,
		Rows:           convertItems(failure.Rows, decodeRow),
		AttemptCount:   failure.AttemptCount,
		TransactionID:  failure.TransactionID,
		IdempotencyKey: IdempotencyKey{
			Name:       key.Name,
			Scope:      key.Scope,
			HasNoScope: key.Name != "" && key.Scope == "",
			Retention:  decodeDuration(key.RetentionMs),
		},
		contextError: contextError,
	}
}

func decodeDuration(milliseconds uint64) time.Duration {
	if milliseconds > uint64(math.MaxInt64/time.Millisecond) {
		return math.MaxInt64
	}
	return time.Duration(milliseconds) * time.Millisecond
}

func convertItems[Input, Output any](inputs []Input, convertItem func(Input) Output) []Output {
	outputs := make([]Output, len(inputs))
	for index, input := range inputs {
		outputs[index] = convertItem(input)
	}
	return outputs
}

// decodeRow decodes the fields of row in place.
func decodeRow(row Row) Row {
	for name, value := range row {
		row[name] = decodeValue(value)
	}
	return row
}

// decodeValue ignores parse errors, because the native library writes only valid numbers and tags.
func decodeValue(value any) any {
	switch typed := value.(type) {
	case json.Number:
		if strings.ContainsAny(string(typed), ".e") {
			value, _ = typed.Float64()
		} else {
			value, _ = typed.Int64()
		}
	case []any:
		value = convertItems(typed, decodeValue)
	case Row:
		if len(typed) != 1 {
			value = decodeRow(typed)
		} else if text, isBytes := typed["$base64"].(string); isBytes {
			value, _ = base64.StdEncoding.DecodeString(text)
		} else if text, isFloat := typed["$float"].(string); isFloat {
			value, _ = strconv.ParseFloat(text, 64)
		} else if fields, isEscaped := typed["$map"].(Row); isEscaped {
			value = decodeRow(fields)
		} else {
			value = decodeRow(typed)
		}
	}
	return value
}

func decodeKey(value any) string {
	switch key := decodeValue(value).(type) {
	case string:
		return key
	case []byte:
		return string(key)
	}
	return ""
}

func decodeScannedRow(item jsonItem) ScannedRow {
	return ScannedRow{decodeKey(item.SortKey), decodeRow(item.Row), item.Version}
}

func decodeResult(item jsonItem) Result {
	rows := convertItems(item.Rows, decodeScannedRow)
	return Result{decodeRow(item.Row), item.Version, rows, item.Cursor, decodeKey(item.SortKey)}
}

func decodeTableRow(item jsonItem) TableRow {
	row := TableRow{Key: decodeKey(item.Key), ScannedRow: decodeScannedRow(item)}
	if item.TTLMs != nil {
		ttl := decodeDuration(*item.TTLMs)
		row.TTL = &ttl
	}
	return row
}

func decodeChange(item jsonItem) Change {
	return Change{
		item.Kind, item.Table, decodeKey(item.Key), decodeKey(item.SortKey), decodeRow(item.Row),
		item.Version, item.TransactionID, item.Partition, item.Position, item.CommitTimeUs,
	}
}

func (r *response) decodeCommit() Commit {
	commit := r.Commit
	return Commit{convertItems(commit.Results, decodeResult), commit.IsReplay, commit.AttemptCount, commit.TransactionID}
}
