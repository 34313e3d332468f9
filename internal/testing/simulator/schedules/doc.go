// Package schedules holds the scripted failure schedules. Each test steers a simulated cluster into one exact
// situation, asserts that it got there, and states what must follow. The simulator's checks run throughout, and
// at the end of each test require that every replica recovers and that nothing stays held.
//
// A seed varies only the delays. The flag -seeds sets the number of seeds for each schedule, and -logs
// prints the replicas' logs.
package schedules
