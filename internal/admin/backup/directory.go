package backup

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
)

// CheckEmptyDirectory returns an error if directory has an entry other than allowedNames and that of a new file system.
func CheckEmptyDirectory(directory string, allowedNames ...string) error {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if entry.Name() != "lost+found" && !slices.Contains(allowedNames, entry.Name()) {
			return fmt.Errorf("the directory %s is not empty: it contains %s", directory, entry.Name())
		}
	}
	return err
}

// lockEmptyDirectory keeps a second backup from writing to the directory, or from deleting its files.
func lockEmptyDirectory(directory string) (unlock func(), err error) {
	lock, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	// Some network file systems lock no directories. Only a lock that another process holds is an error.
	err = syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		err = fmt.Errorf("the directory %s is in use by another process", directory)
	} else {
		err = CheckEmptyDirectory(directory)
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return func() { _ = lock.Close() }, nil
}
