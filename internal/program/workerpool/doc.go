// Package workerpool executes programs in worker subprocesses.
//
// Batches run on an executable's shared workers, usually just one. When a shared worker ends in the
// middle of a batch, the interrupted task is only a suspect: it is executed again, alone in a new
// process and with the full CPU limit, and only that run can give it a failure code. The rest of the
// batch continues on the shared workers meanwhile.
package workerpool
