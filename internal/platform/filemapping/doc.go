// Package filemapping implements platform.Mapping for the files of disk.OS.
package filemapping
