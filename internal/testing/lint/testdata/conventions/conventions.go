// Package conventions violates each rule of conventions_test.go, beside similar code that is allowed.
package conventions

func useHeaders(count int, getCount func() int, counts chan int, value any) {
	if count = getCount(); count > 0 {
	} else if count += 2; count > 0 {
	}
	if count++; count > 0 {
	}
	if counts <- count; count > 0 {
	}
	switch getCount(); count {
	}
	switch count--; value.(type) {
	}
	if allowed := getCount(); allowed > 0 {
	}
}

type parent struct {
	byValue   valueChild
	byPointer *pointerChild
	nested    struct{ byKey map[int][]*nestedChild }
}

type (
	valueChild   struct{ *parent }
	pointerChild struct{ *parent }
	nestedChild  struct{ *parent }
	// decorator is allowed, because parent does not hold it.
	decorator struct{ *parent }
)
