package node

import "errors"

func requestHugePages() heapRange { return heapRange{} }

func (heapRange) populatePages(_, _ uint64) error { return errors.ErrUnsupported }
