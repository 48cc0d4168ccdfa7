// The scenarios of the conformance suite in Go. driver.py describes them.
package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"stampede"
)

var (
	ctx             = context.Background()
	table, argument = os.Args[2], os.Args[3]
	client          = requireValue(stampede.NewClient(stampede.Config{Timeout: parseMilliseconds(os.Args[4])}))
	input           = bufio.NewScanner(os.Stdin)
	inStock         = []stampede.Condition{stampede.Gte("available", 1)}
	untilSettled    = &stampede.Options{UntilSettled: true}
)

func main() {
	defer client.Close()
	map[string]func(){
		"copy_values":          copyValues,
		"check_out":            checkOut,
		"scan_pages":           scanPages,
		"scan_table":           scanTable,
		"read_feed":            readFeed,
		"put_row":              putRow,
		"use_ended_attempt":    useEndedAttempt,
		"read_concurrently":    readConcurrently,
		"cancel_read":          cancelRead,
		"fail_function":        failFunction,
		"ignore_invalid_write": ignoreInvalidWrite,
		"cancel_write":         cancelWrite,
		"overwrite_drafts":     overwriteDrafts,
		"write_with_context":   writeWithContext,
		"update_hot_row":       updateHotRow,
		"overtake_write":       overtakeWrite,
		"cancel_function":      cancelFunction,
		"read_stale_reference": readStaleReference,
		"read_under_lock":      readUnderLock,
		"clear_expiry_updates": clearExpiryUpdates,
		"query_without_age":    queryWithoutAge,
		"put_object":           putObject,
		"put_json_numbers":     putJSONNumbers,
		"outlast_timeout":      outlastTimeout,
		"pay_until_settled":    payUntilSettled,
		"run_checkouts":        runCheckouts,
	}[os.Args[1]]()
}

func requireSuccess(err error) {
	if err != nil {
		panic(err)
	}
}

func requireValue[T any](value T, err error) T {
	requireSuccess(err)
	return value
}

func parseMilliseconds(text string) time.Duration {
	return requireValue(time.ParseDuration(text + "ms"))
}

func printOutcome(_ any, err error) *stampede.Error {
	failure, isFailure := err.(*stampede.Error)
	switch {
	case err == nil:
		fmt.Println("ok")
	case isFailure && errors.Is(err, failure.Kind):
		fmt.Println(failure.Kind)
	default:
		fmt.Println("own_error")
	}
	return failure
}

func printStatus(query stampede.StatusQuery) {
	fmt.Println(requireValue(client.GetStatus(ctx, query)).Outcome)
}

func synchronizeWithSuite(message string) string {
	fmt.Println(message)
	input.Scan()
	return input.Text()
}

func createDebit(key string) stampede.Update {
	return stampede.Update{Table: table, Key: key, Add: map[string]int64{"balance": -30}}
}

func bufferDebit(transaction *stampede.Transaction) error {
	return transaction.Write(createDebit("account"))
}

func runTasks(taskCount int, runTask func(index int)) {
	var group sync.WaitGroup
	for index := 0; index < taskCount; index++ {
		group.Add(1)
		go func(index int) {
			defer group.Done()
			runTask(index)
		}(index)
	}
	group.Wait()
}

func copyValues() {
	const key = "\xff\x00"
	scanned := requireValue(client.Execute(ctx, nil, stampede.Scan{Table: table, Key: key})).Results[0].Rows[0]
	isUnchanged := []stampede.Condition{stampede.HasVersion(scanned.Version)}
	literals := stampede.Row{"max": math.MaxInt64, "min": math.MinInt64, "odd": 1<<53 + 1, "float": 2.0}
	requireValue(client.Execute(ctx, nil,
		stampede.Check{Table: table, Key: key, SortKey: scanned.SortKey, If: isUnchanged},
		stampede.Put{Table: table, Key: "copy", SortKey: scanned.SortKey, Row: scanned.Row},
		stampede.Put{Table: table, Key: "literals", Row: literals},
	))
}

func checkOut() {
	chosen := stampede.ChosenBy(0)
	checkout := []stampede.Operation{
		stampede.Update{
			Table: table, Key: "lamp", FirstOf: []string{"east", "north"},
			Add: map[string]int64{"available": -1}, If: inStock, Label: "sold_out", ReturnOnFailure: true,
		},
		stampede.Put{
			Table: table, Key: "lamp", SortKey: "hold", TTL: 10 * time.Minute,
			Row:      stampede.Row{"warehouse": chosen, "time": stampede.CommitTime},
			OnExpire: []stampede.ExpiryUpdate{{Table: table, SortKey: chosen, Add: map[string]int64{"available": 1}}},
		},
		stampede.Update{
			Table: table, Key: "ada", Set: stampede.Row{"name": "Ada"}, Remove: []string{"coupon"},
			Append: map[string][]any{"items": {"lamp"}},
			If:     []stampede.Condition{stampede.Lte("bought", 1).WithDefault(0)},
		},
		stampede.Delete{Table: table, Key: "cart"},
		stampede.Get{Table: table, Key: "ada"},
	}
	key := requireValue(client.GenerateKey(ctx, "ada"))
	for index := 0; index < 2; index++ {
		options := &stampede.Options{IdempotencyKey: key, RetainResults: true}
		commit := requireValue(client.Execute(ctx, options, checkout...))
		fmt.Println(commit.IsReplay, commit.Results[0].SortKey, commit.Results[4].Row["name"])
		if commit.TransactionID != "" {
			printStatus(stampede.StatusQuery{TransactionID: commit.TransactionID})
		}
	}
	printStatus(stampede.StatusQuery{IdempotencyKey: key})
	failure := printOutcome(client.Execute(ctx, untilSettled, checkout...))
	fmt.Println(failure.Code, failure.Label, *failure.OperationIndex, len(failure.Rows))
	printStatus(stampede.StatusQuery{IdempotencyKey: failure.IdempotencyKey})
}

func scanPages() {
	scan := stampede.Scan{Table: table, Key: "ada", Prefix: "order", Limit: 2, Reverse: true}
	for {
		page := requireValue(client.Execute(ctx, &stampede.Options{Consistency: stampede.Snapshot}, scan)).Results[0]
		var sortKeys []any
		for _, row := range page.Rows {
			sortKeys = append(sortKeys, row.SortKey)
		}
		fmt.Println(sortKeys...)
		if scan.Cursor = page.Cursor; scan.Cursor == "" {
			return
		}
	}
}

func scanTable() {
	printRow := func(row stampede.TableRow) error {
		_, err := fmt.Println(row.Key, row.Row["available"])
		return err
	}
	requireSuccess(client.ScanTable(ctx, stampede.TableScan{Table: table, If: inStock}, printRow))
}

func readFeed() {
	feed := stampede.Feed{Name: table}
	page := requireValue(client.ReadFeed(ctx, feed, ""))
	for len(page.Changes) > 0 {
		for _, change := range page.Changes {
			available, _ := change.Row["available"].(int64)
			fmt.Println(change.Partition, change.Position, change.Kind, change.Key, available)
		}
		page = requireValue(client.ReadFeed(ctx, feed, page.Cursor))
	}
	requireSuccess(client.ResumeFeed(ctx, feed))
}

func putRow() {
	row := stampede.Row{"blob": make([]byte, requireValue(strconv.Atoi(argument)))}
	printOutcome(client.Execute(ctx, nil, stampede.Put{Table: table, Key: "key", Row: row}))
}

func useEndedAttempt() {
	var attempts []*stampede.Transaction
	requireValue(client.Transact(ctx, nil, func(transaction *stampede.Transaction) error {
		requireValue(transaction.Get(ctx, table, "coupon", ""))
		if len(attempts) > 0 {
			printOutcome(nil, bufferDebit(attempts[0]))
			printOutcome(attempts[0].Get(ctx, table, "cart", ""))
		} else {
			requireValue(client.Execute(ctx, nil, stampede.Put{Table: table, Key: "coupon"}))
		}
		attempts = append(attempts, transaction)
		return bufferDebit(transaction)
	}))
	fmt.Println(attempts[1].AttemptCount)
	printOutcome(nil, bufferDebit(attempts[1]))
}

func readConcurrently() {
	runTasks(requireValue(strconv.Atoi(argument)), func(index int) {
		shopper := strconv.Itoa(index)
		requireValue(client.Transact(ctx, untilSettled, func(transaction *stampede.Transaction) error {
			requireSuccess(transaction.Write(createDebit(shopper)))
			sortKeys, rows, readErrors := [2]string{"coupon", ""}, [2]stampede.Row{}, [2]error{}
			runTasks(2, func(index int) {
				rows[index], readErrors[index] = transaction.Get(ctx, table, shopper, sortKeys[index])
			})
			for _, err := range readErrors {
				if err != nil {
					return err
				}
			}
			return transaction.Write(stampede.Put{Table: table, Key: shopper, Row: rows[1]})
		}))
	})
}

func cancelRead() {
	printOutcome(client.Transact(ctx, nil, func(transaction *stampede.Transaction) error {
		requireSuccess(bufferDebit(transaction))
		synchronizeWithSuite("ready")
		readContext, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
		defer cancel()
		if _, err := transaction.Get(readContext, table, "recommendation", ""); errors.Is(err, context.DeadlineExceeded) {
			synchronizeWithSuite("cancelled")
		}
		return transaction.Write(stampede.Insert{Table: table, Key: "order"})
	}))
}

func failFunction() {
	runAttempt := func(transaction *stampede.Transaction) error {
		requireSuccess(bufferDebit(transaction))
		causes := map[string]error{
			"transient":  stampede.ErrRetryable,
			"timeout":    context.DeadlineExceeded,
			"connection": &net.OpError{Err: syscall.EHOSTUNREACH},
		}
		if cause := causes[argument]; cause != nil {
			return fmt.Errorf("wrapped: %w", cause)
		}
		return errors.New("invalid \xff")
	}
	key := requireValue(client.GenerateKey(ctx, ""))
	printOutcome(client.Transact(ctx, &stampede.Options{IdempotencyKey: key, UntilSettled: true}, runAttempt))
	printOutcome(client.Transact(ctx, &stampede.Options{IdempotencyKey: key}, bufferDebit))
	printOutcome(client.Transact(ctx, &stampede.Options{IdempotencyKey: key}, runAttempt))
}

func ignoreInvalidWrite() {
	printOutcome(client.Transact(ctx, nil, func(transaction *stampede.Transaction) error {
		write := stampede.Put{Table: "$reserved", Key: "key"}
		if argument == "value" {
			write = stampede.Put{Table: table, Row: stampede.Row{"time": time.Now()}}
		}
		_ = transaction.Write(createDebit("account"), write)
		return nil
	}))
}

func cancelWrite() {
	putCart := func(quantity int) stampede.Operation {
		return stampede.Put{Table: table, Key: "cart", Row: stampede.Row{"quantity": quantity}}
	}
	order := []stampede.Operation{putCart(1), stampede.Put{Table: table, Key: "cancelled_order"}}
	requireValue(client.Execute(ctx, untilSettled, stampede.Delete{Table: table, Key: "absent"}))
	scanTable()
	synchronizeWithSuite("ready")
	callContext, cancel := context.WithCancel(ctx)
	defer cancel()
	var err error
	runTasks(2, func(index int) {
		if index == 0 && argument == "one_shot" {
			_, err = client.Execute(callContext, nil, order...)
		} else if index == 0 {
			_, err = client.Transact(callContext, nil, func(transaction *stampede.Transaction) error {
				return transaction.Write(order...)
			})
		} else {
			synchronizeWithSuite("started")
			cancel()
		}
	})
	key := stampede.IdempotencyKey{Name: "key-" + table}
	_, queryError := client.GetStatus(callContext, stampede.StatusQuery{IdempotencyKey: key})
	synchronizeWithSuite("cancelled")
	failure := printOutcome(nil, err)
	requireValue(client.Execute(ctx, nil, putCart(2)))
	scanTable()
	printOutcome(nil, queryError)
	fmt.Println(failure.TransactionID)
}

// delayedContext stands for a goroutine that wakes long after its context has ended.
type delayedContext struct {
	context.Context
	done chan struct{}
}

func (c delayedContext) Done() <-chan struct{} { return c.done }

func overwriteDrafts() {
	requireValue(client.Execute(ctx, untilSettled, stampede.Delete{Table: table, Key: "absent"}))
	for index := 0; index < 200; index++ {
		key := strconv.Itoa(index)
		draft := []stampede.Operation{stampede.Put{Table: table, Key: "draft-" + key}, stampede.Put{Table: table, Key: key}}
		parent, cancel := context.WithCancel(ctx)
		delayed := delayedContext{parent, make(chan struct{})}
		// A child ends only after its parent.
		child, cancelChild := context.WithTimeout(delayed, time.Hour)
		grandchild, cancelGrandchild := context.WithCancel(struct{ context.Context }{child})
		callContext := []context.Context{delayed, child, grandchild}[index%3]
		runTasks(2, func(task int) {
			if task == 0 && argument == "one_shot" {
				_, _ = client.Execute(callContext, nil, draft...)
			} else if task == 0 {
				_, _ = client.Transact(callContext, nil, func(transaction *stampede.Transaction) error {
					return transaction.Write(draft...)
				})
			} else {
				for end := time.Now().Add(time.Duration(2*index) * time.Microsecond); time.Now().Before(end); {
					runtime.Gosched()
				}
				cancel()
				requireValue(client.Execute(ctx, nil, stampede.Put{Table: table, Key: key, Row: stampede.Row{"quantity": 2}}))
				close(delayed.done)
			}
		})
		cancelGrandchild()
		cancelChild()
		cancel()
	}
}

// requestContext delegates to a field that a middleware replaces, as gin.Context does.
type requestContext struct{ context.Context }

// valuelessContext ends with the embedded context, but does not have its values.
type valuelessContext struct{ context.Context }

func (valuelessContext) Value(any) any { return nil }

// opaqueContext ends with a context that only its functions refer to.
type opaqueContext struct {
	context.Context
	getChannel func() <-chan struct{}
	getError   func() error
}

func (c opaqueContext) Done() <-chan struct{} { return c.getChannel() }
func (c opaqueContext) Err() error            { return c.getError() }

// writeWithContext writes a cart with the context that argument names.
func writeWithContext() {
	request := &requestContext{ctx}
	outer, cancelOuter := context.WithTimeout(request, time.Hour)
	defer cancelOuter()
	request.Context = outer
	inner, cancelInner := context.WithTimeout(request, time.Hour)
	defer cancelInner()
	if argument == "cycle_with_cancelled_child" {
		request.Context = inner
		cancelInner()
	}

	// The cancellation of parent has not reached child yet.
	parent, cancelParent := context.WithCancel(ctx)
	child, cancelChild := context.WithCancel(delayedContext{parent, make(chan struct{})})
	defer cancelChild()
	cancelParent()

	server, cancelServer := context.WithCancel(ctx)
	defer cancelServer()
	reassignedRequest := &requestContext{server}
	reassigned, cancelReassigned := context.WithCancel(reassignedRequest)
	defer cancelReassigned()
	reassignedRequest.Context = parent
	if argument == "reassigned_to_valueless" {
		reassignedRequest.Context = valuelessContext{parent}
	}

	callContext := map[string]context.Context{
		"reassigned":                 reassigned,
		"reassigned_to_valueless":    reassigned,
		"cycle":                      inner,
		"cycle_with_cancelled_child": outer,
		"valueless":                  valuelessContext{child},
	}[argument]
	if argument == "many_siblings" {
		callContext = cancelParentOfMany()
	}
	_, _ = client.Execute(callContext, nil, stampede.Put{Table: table, Key: "cart"})
}

// cancelParentOfMany returns one of many children as soon as their parent has closed its channel.
func cancelParentOfMany() context.Context {
	requireValue(client.Execute(ctx, untilSettled, stampede.Delete{Table: table, Key: "absent"}))
	parent, cancelParent := context.WithCancel(ctx)
	children, cancelFunctions := make([]context.Context, 200_000), make([]context.CancelFunc, 200_000)
	for index := range children {
		children[index], cancelFunctions[index] = context.WithCancel(&requestContext{parent})
	}
	go cancelParent()
	<-parent.Done()
	return children[0]
}

func updateHotRow() {
	var commitCount atomic.Int64
	runTasks(requireValue(strconv.Atoi(argument)), func(index int) {
		callContext, cancel := context.WithCancel(ctx)
		defer cancel()
		_, err := client.Execute(callContext, nil, stampede.Update{
			Table: table, Key: "stock", Add: map[string]int64{"sold": 1}, Set: stampede.Row{"is_updated": true}})
		var failure *stampede.Error
		if !errors.As(err, &failure) || failure.Code != "overloaded" {
			requireSuccess(err)
			commitCount.Add(1)
		}
	})
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	fmt.Println(statistics.TotalAlloc)
	fmt.Println(commitCount.Load())
}

// overtakeWrite sends a write under an opaque context, whose request is lost, and cancels an ancestor of that context.
// The next write of the row gives up before the cancellation has arrived, and is then repeated.
func overtakeWrite() {
	putCart := func(quantity int) stampede.Operation {
		return stampede.Put{Table: table, Key: "cart", Row: stampede.Row{"quantity": quantity}}
	}
	requireValue(client.Execute(ctx, untilSettled, stampede.Delete{Table: table, Key: "absent"}))
	scanTable()
	parent, cancelParent := context.WithCancel(ctx)
	delayed := delayedContext{parent, make(chan struct{})}
	child, cancelChild := context.WithCancel(delayed)
	defer cancelChild()
	synchronizeWithSuite("ready")
	runTasks(2, func(index int) {
		if index == 0 {
			_, _ = client.Execute(opaqueContext{ctx, child.Done, child.Err}, nil, putCart(1), stampede.Put{Table: table, Key: "first"})
			return
		}
		synchronizeWithSuite("started")
		cancelParent()
		writes, options := []stampede.Operation{putCart(2), stampede.Put{Table: table, Key: "second"}}, &stampede.Options{Timeout: time.Second / 2}
		if argument == "one_shot" {
			printOutcome(client.Execute(ctx, options, writes...))
		} else {
			printOutcome(client.Transact(ctx, options, func(transaction *stampede.Transaction) error {
				return transaction.Write(writes...)
			}))
		}
		synchronizeWithSuite("waited")
		time.AfterFunc(time.Second/10, func() { close(delayed.done) })
		requireValue(client.Execute(ctx, nil, putCart(3)))
	})
}

func cancelFunction() {
	callContext, cancel := context.WithCancel(ctx)
	defer cancel()
	options := &stampede.Options{IdempotencyKey: requireValue(client.GenerateKey(ctx, ""))}
	printOutcome(client.Transact(callContext, options, func(*stampede.Transaction) error {
		cancel()
		return errors.New("shutting down")
	}))
	printOutcome(client.Transact(ctx, options, bufferDebit))
}

func readStaleReference() {
	printOutcome(client.Transact(ctx, nil, func(transaction *stampede.Transaction) error {
		order := requireValue(transaction.Get(ctx, table, "cart", ""))["order"].(int64)
		if order == 1 {
			requireValue(client.Execute(ctx, nil,
				stampede.Put{Table: table, Key: "cart", Row: stampede.Row{"order": 2}},
				stampede.Delete{Table: table, Key: "1"},
				stampede.Put{Table: table, Key: "2"},
			))
		}
		if requireValue(transaction.Get(ctx, table, fmt.Sprint(order), "")) == nil {
			panic("the order of the cart is absent")
		}
		return bufferDebit(transaction)
	}))
}

func readUnderLock() {
	var mutex sync.Mutex
	runTasks(requireValue(strconv.Atoi(argument)), func(int) {
		requireValue(client.Transact(ctx, nil, func(transaction *stampede.Transaction) error {
			mutex.Lock()
			defer mutex.Unlock()
			requireValue(transaction.Get(ctx, table, "price", ""))
			return bufferDebit(transaction)
		}))
	})
}

func clearExpiryUpdates() {
	requireValue(client.Execute(ctx, nil, stampede.Update{
		Table: table, Key: "lamp", SortKey: "hold", Set: stampede.Row{"quantity": 0},
		TTL: 10 * time.Minute, OnExpire: []stampede.ExpiryUpdate{},
	}))
}

func queryWithoutAge() {
	printStatus(stampede.StatusQuery{IdempotencyKey: stampede.IdempotencyKey{Name: "key-" + table, HasNoScope: true}})
}

func putObject() {
	row := stampede.Row{"total": struct{ cents int }{999}}
	_, err := client.Execute(ctx, nil, stampede.Put{Table: table, Key: "order", Row: row})
	if errors.Is(err, stampede.ErrInvalidRequest) {
		fmt.Println("rejected")
	}
}

// putJSONNumbers writes the numbers of a decoder with UseNumber, and then one that exceeds 64 bits.
func putJSONNumbers() {
	for _, count := range []json.Number{"9007199254740993", "18446744073709551616"} {
		row := stampede.Row{"count": count, "price": json.Number("2.0")}
		printOutcome(client.Execute(ctx, nil, stampede.Put{Table: table, Key: "order", Row: row}))
	}
}

func outlastTimeout() {
	callContext, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
	defer cancel()
	printOutcome(client.Transact(callContext, nil, func(transaction *stampede.Transaction) error {
		time.Sleep(250 * time.Millisecond)
		return bufferDebit(transaction)
	}))
}

func payUntilSettled() {
	runCount := 0
	runAttempt := func(transaction *stampede.Transaction) error {
		if runCount++; runCount > 1 && argument == "failing" {
			transaction.KeepKeyOpen()
			return errors.New("the price service is unavailable")
		}
		if runCount > 1 && argument == "unprintable" {
			return (*stampede.Error)(nil)
		}
		return bufferDebit(transaction)
	}
	requireValue(client.Execute(ctx, untilSettled, stampede.Delete{Table: table, Key: "absent"}))
	scanTable()
	options := &stampede.Options{Timeout: parseMilliseconds(synchronizeWithSuite("ready")), UntilSettled: true}
	callContext, cancel := context.WithCancel(ctx)
	defer cancel()
	var err error
	runTasks(2, func(index int) {
		if index == 0 && argument == "one_shot" {
			_, err = client.Execute(callContext, options, createDebit("account"))
		} else if index == 0 {
			_, err = client.Transact(callContext, options, runAttempt)
		} else if command := synchronizeWithSuite("started"); command == "close" {
			client.Close()
		} else if command == "cancel" {
			cancel()
		} else if command == "block_and_cancel" {
			time.Sleep(parseMilliseconds(os.Args[4]) * 3 / 2)
			cancel()
		}
	})
	if failure := printOutcome(nil, err); failure != nil {
		fmt.Println(failure.IdempotencyKey.Name)
	}
}

func runCheckouts() {
	var orderCount atomic.Int64
	for line := synchronizeWithSuite("ready"); line != ""; line = synchronizeWithSuite("ready") {
		runTasks(requireValue(strconv.Atoi(argument)), func(int) {
			for count := requireValue(strconv.Atoi(line)); count > 0; count-- {
				orderNumber := int(orderCount.Add(1))
				shopper, sku := "shopper-"+strconv.Itoa(orderNumber), "sku-"+strconv.Itoa(orderNumber%100)
				requireValue(client.Execute(ctx, untilSettled,
					stampede.Update{Table: table, Key: sku, Add: map[string]int64{"available": -1}, If: inStock},
					createDebit(shopper),
					stampede.Insert{Table: table, Key: shopper, SortKey: "order", Row: stampede.Row{"sku": sku, "price": 30}},
				))
			}
		})
	}
}
