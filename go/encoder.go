package stampede

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"math"
	"reflect"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"
)

// maxDepth exceeds the servers' limit, and ends the recursion in a cyclic value.
const maxDepth = 64

// encoder writes a message, and keeps its first error. Unlike encoding/json, it keeps the float 1.0
// a float, and rejects invalid UTF-8 instead of replacing it.
type encoder struct {
	output []byte
	depth  int
	err    *Error
}

// startMessage returns an encoder within the header of a request.
func startMessage(method string) *encoder {
	e := &encoder{output: append(make([]byte, 0, 512), '{')}
	e.writeText("method", method)
	return e
}

// startBody ends the header, and begins the object of the body.
func (e *encoder) startBody() { e.writeRaw("}\n{") }

func (e *encoder) finishMessage() []byte { return append(e.output, '}') }

func (e *encoder) recordError(format string, arguments ...any) {
	if e.err == nil {
		e.err = &Error{Kind: ErrInvalidRequest, Code: "invalid_request", Message: fmt.Sprintf(format, arguments...)}
	}
}

func (e *encoder) writeRaw(text string) { e.output = append(e.output, text...) }

// writeSeparator precedes each item of an array and each member of an object.
func (e *encoder) writeSeparator() {
	if last := e.output[len(e.output)-1]; last != '{' && last != '[' {
		e.writeRaw(",")
	}
}

func (e *encoder) writeName(name string) *encoder {
	e.writeSeparator()
	e.writeString(name)
	e.writeRaw(":")
	return e
}

// The following methods write one member, unless its value is the zero value.

func (e *encoder) writeText(name, text string) {
	if text != "" {
		e.writeName(name).writeString(text)
	}
}

func (e *encoder) writeOptionalKey(name, key string) {
	if key != "" {
		e.writeName(name).writeKey(key)
	}
}

func (e *encoder) writeInteger(name string, value int64) {
	if value != 0 {
		e.output = strconv.AppendInt(e.writeName(name).output, value, 10)
	}
}

func (e *encoder) writeFlag(name string, value bool) {
	if value {
		e.writeName(name).writeRaw("true")
	}
}

func (e *encoder) writeDuration(name string, duration time.Duration) {
	if duration < 0 {
		e.recordError("%s is negative: %v", name, duration)
	} else if duration > 0 {
		e.writeInteger(name, (duration-1).Milliseconds()+1)
	}
}

func writeArray[T any](e *encoder, name string, items []T, writeItem func(T)) {
	if len(items) > 0 {
		e.writeName(name).writeRaw("[")
		for _, item := range items {
			e.writeSeparator()
			writeItem(item)
		}
		e.writeRaw("]")
	}
}

func writeOptionalRow[T any](e *encoder, name string, row map[string]T) {
	if len(row) > 0 {
		writeRow(e.writeName(name), row)
	}
}

func writeRow[T any](e *encoder, row map[string]T) {
	e.writeRaw("{")
	for name, value := range row {
		e.writeName(name).writeValue(value)
	}
	e.writeRaw("}")
}

func (e *encoder) writeKey(key string) {
	if utf8.ValidString(key) {
		e.writeString(key)
	} else {
		e.writeValue([]byte(key))
	}
}

func (e *encoder) writeString(text string) {
	if !utf8.ValidString(text) {
		e.recordError("string %.40q is not valid UTF-8: store it as []byte", text)
	}
	output, start := append(e.output, '"'), 0
	for index := 0; index < len(text); index++ {
		if character := text[index]; character < ' ' || character == '"' || character == '\\' {
			const digits = "0123456789abcdef"
			output = append(append(output, text[start:index]...), `\u00`...)
			output, start = append(output, digits[character>>4], digits[character&15]), index+1
		}
	}
	e.output = append(append(output, text[start:]...), '"')
}

func (e *encoder) writeFloat(value float64) {
	switch {
	case math.IsNaN(value):
		e.writeRaw(`{"$float":"NaN"}`)
	case math.IsInf(value, 1):
		e.writeRaw(`{"$float":"Infinity"}`)
	case math.IsInf(value, -1):
		e.writeRaw(`{"$float":"-Infinity"}`)
	default:
		e.output = strconv.AppendFloat(e.output, value, 'e', -1, 64)
	}
}

// writeNumber writes an integer, or a float if number has a fraction or an exponent.
func (e *encoder) writeNumber(number json.Number) {
	var value any
	var err error
	if strings.ContainsAny(string(number), ".eE") {
		value, err = number.Float64()
	} else {
		value, err = number.Int64()
	}
	if err != nil {
		e.recordError("json.Number %.40q is not a 64-bit integer or float", string(number))
	}
	e.writeValue(value)
}

func (e *encoder) writeValue(value any) {
	if e.depth > maxDepth {
		e.recordError("a value is nested more than %d levels deep", maxDepth)
	}
	if e.err != nil {
		return
	}
	e.depth++
	reflected := reflect.ValueOf(value)
	placeholder, isPlaceholder := value.(Placeholder)
	number, isNumber := value.(json.Number)
	switch kind := reflected.Kind(); {
	case value == nil:
		e.writeRaw("null")
	case isPlaceholder && placeholder != Placeholder{}:
		e.writeRaw(placeholder.json)
	case isNumber:
		e.writeNumber(number)
	case kind == reflect.String:
		e.writeString(reflected.String())
	case kind == reflect.Bool:
		e.output = strconv.AppendBool(e.output, reflected.Bool())
	case reflected.CanInt():
		e.output = strconv.AppendInt(e.output, reflected.Int(), 10)
	case reflected.CanUint():
		e.output = strconv.AppendUint(e.output, reflected.Uint(), 10)
	case reflected.CanFloat():
		e.writeFloat(reflected.Float())
	case kind == reflect.Slice && reflected.Type().Elem().Kind() == reflect.Uint8:
		e.writeRaw(`{"$base64":"` + base64.StdEncoding.EncodeToString(reflected.Bytes()) + `"}`)
	case kind == reflect.Slice:
		e.writeRaw("[")
		for index := 0; index < reflected.Len(); index++ {
			e.writeSeparator()
			e.writeValue(reflected.Index(index).Interface())
		}
		e.writeRaw("]")
	case kind == reflect.Map && reflected.Type().Key().Kind() == reflect.String:
		e.writeMap(reflected)
	default:
		e.recordError("cannot store a value of type %T", value)
	}
	e.depth--
}

func (e *encoder) writeMap(fields reflect.Value) {
	// Only an object with one member can look like a tag.
	if fields.Len() == 1 {
		e.writeRaw(`{"$map":`)
		defer e.writeRaw("}")
	}
	e.writeRaw("{")
	for iterator := fields.MapRange(); iterator.Next(); {
		e.writeName(iterator.Key().String()).writeValue(iterator.Value().Interface())
	}
	e.writeRaw("}")
}
