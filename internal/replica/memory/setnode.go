package memory

// setNodeCapacity makes a setNode fill the allocator's size class of 768 bytes.
const setNodeCapacity = 30

// setNode is a node of the copy-on-write B+ tree of a Set. A generic tree calls a function for each comparison
// (journal/marginal-cost.md). The shape of the tree differs between replicas, and must not affect a result.
//
// A leaf has count ascending items. In an inner node, items[i] is at most the items below children[i], and greater
// than those below children[i-1]. The items[0] of an inner node is valid only directly after a split has created it.
type setNode struct {
	// children is nil in a leaf.
	children   *[setNodeCapacity]*setNode
	generation uint64
	count      int
	items      [setNodeCapacity]Item
}

// ownNode replaces *node by a copy unless it has the given generation, and returns it.
func ownNode(node **setNode, generation uint64) *setNode {
	if (*node).generation != generation {
		*node = (*node).cloneNode(generation)
	}
	return *node
}

func (n *setNode) cloneNode(generation uint64) *setNode {
	clone := *n
	clone.generation = generation
	if n.children != nil {
		clone.children = new(*n.children)
	}
	return &clone
}

// findIndex returns the least index from start on whose item is not less than pivot, or n.count.
func (n *setNode) findIndex(start int, pivot Item) (index int, isEqual bool) {
	items := n.items[:n.count]
	// Most sets are queues, which grow at the end and shrink at the start.
	if start == len(items) || isLess(items[len(items)-1], pivot) {
		return len(items), false
	}
	// A linear search mispredicts one branch, and the processor prefetches its cache lines.
	for items[start].Key < pivot.Key {
		start++
	}
	for isLess(items[start], pivot) {
		start++
	}
	return start, items[start] == pivot
}

// findChild returns the index of the child that would contain item.
func (n *setNode) findChild(item Item) int {
	index, isEqual := n.findIndex(1, item)
	if isEqual {
		return index
	}
	return index - 1
}

// insertItem returns the new right sibling if n has split. isLast is set if no node follows n on its level.
func (n *setNode) insertItem(item Item, isLast bool) (isAdded bool, sibling *setNode) {
	if n.children == nil {
		index, exists := n.findIndex(0, item)
		if exists {
			return false, nil
		}
		return true, n.insertSlot(index, item, nil, isLast)
	}
	index := n.findChild(item)
	isAdded, child := ownNode(&n.children[index], n.generation).insertItem(item, isLast && index == n.count-1)
	if child == nil {
		return isAdded, nil
	}
	return true, n.insertSlot(index+1, child.items[0], child, isLast)
}

func (n *setNode) insertSlot(index int, item Item, child *setNode, isLast bool) (sibling *setNode) {
	if n.count == setNodeCapacity {
		keptCount := setNodeCapacity / 2
		if isLast && index == n.count {
			keptCount = n.count // Ascending insertions, as in Load, leave full nodes.
		}
		sibling = &setNode{generation: n.generation}
		if child != nil {
			sibling.children = new([setNodeCapacity]*setNode)
		}
		sibling.appendSlots(n, keptCount)
		n.truncateSlots(keptCount)
		if index >= keptCount {
			n, index = sibling, index-keptCount
		}
	}
	copy(n.items[index+1:], n.items[index:n.count])
	n.items[index] = item
	if child != nil {
		copy(n.children[index+1:], n.children[index:n.count])
		n.children[index] = child
	}
	n.count++
	return sibling
}

// appendSlots copies those of source from the index start on.
func (n *setNode) appendSlots(source *setNode, start int) {
	if n.children != nil {
		copy(n.children[n.count:], source.children[start:source.count])
	}
	n.count += copy(n.items[n.count:], source.items[start:source.count])
}

func (n *setNode) truncateSlots(count int) {
	if n.children != nil {
		clear(n.children[count:n.count])
	}
	n.count = count
}

func (n *setNode) deleteSlot(index int) {
	copy(n.items[index:], n.items[index+1:n.count])
	if n.children != nil {
		copy(n.children[index:], n.children[index+1:n.count])
	}
	n.truncateSlots(n.count - 1)
}

func (n *setNode) deleteItem(item Item) (existed bool) {
	if n.children == nil {
		index, exists := n.findIndex(0, item)
		if exists {
			n.deleteSlot(index)
		}
		return exists
	}
	index := n.findChild(item)
	child := ownNode(&n.children[index], n.generation)
	existed = child.deleteItem(item)
	if child.count == 0 {
		n.deleteSlot(index)
	} else if child.count < setNodeCapacity/4 {
		n.mergeChildren(index + 1)
		n.mergeChildren(index)
	}
	return existed
}

// mergeChildren moves the child at index into its predecessor, if both exist and fill at most two thirds of a node.
func (n *setNode) mergeChildren(index int) {
	if index == 0 || index >= n.count || n.children[index-1].count+n.children[index].count > setNodeCapacity*2/3 {
		return
	}
	left := ownNode(&n.children[index-1], n.generation)
	boundary := left.count
	left.appendSlots(n.children[index], 0)
	if left.children != nil {
		left.items[boundary] = n.items[index]
	}
	n.deleteSlot(index)
}

func (n *setNode) seekItem(pivot Item) (first Item, exists bool) {
	if n.children == nil {
		if index, _ := n.findIndex(0, pivot); index < n.count {
			return n.items[index], true
		}
		return Item{}, false
	}
	for index := n.findChild(pivot); index < n.count && !exists; index++ {
		first, exists = n.children[index].seekItem(pivot)
	}
	return first, exists
}

func (n *setNode) seekItemBefore(pivot Item) (last Item, exists bool) {
	if n.children == nil {
		if index, _ := n.findIndex(0, pivot); index > 0 {
			return n.items[index-1], true
		}
		return Item{}, false
	}
	for index := n.findChild(pivot); index >= 0 && !exists; index-- {
		last, exists = n.children[index].seekItemBefore(pivot)
	}
	return last, exists
}

// scanItems reports whether visit has returned true for each item. n may be nil.
func (n *setNode) scanItems(visit func(Item) bool) bool {
	shouldContinue := true
	for index := 0; n != nil && index < n.count && shouldContinue; index++ {
		if n.children == nil {
			shouldContinue = visit(n.items[index])
		} else {
			shouldContinue = n.children[index].scanItems(visit)
		}
	}
	return shouldContinue
}
