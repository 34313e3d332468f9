// Package scheduler decides when waiting work begins. It affects only the order and the time of commands.
package scheduler
