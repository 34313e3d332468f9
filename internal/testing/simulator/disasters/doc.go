// Package disasters tests restores on the production state machine, SDK and release procedure. A simplified leader applies
// each entry at once, after random delays of steps, requests and messages between groups. Each group can run the
// production archiver, whose uploads have random delays too.
package disasters
