package platform

import "errors"

// ErrMachineFault is wrapped by the error of an Executor that has tried one task alone, and whose machine could not
// execute it, for example for lack of memory. Other tasks may succeed meanwhile, and so may this one elsewhere.
var ErrMachineFault = errors.New("this machine cannot execute a step")
