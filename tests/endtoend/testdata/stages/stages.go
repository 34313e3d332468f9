package main

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/gendry-freight/reprise"
)

// notice is invalid for the first release if IsNew is set.
type notice struct{ IsNew bool }

func (n notice) Validate() error {
	if n.IsNew && !isSecondRelease {
		return errors.New("IsNew is set, which needs the second release")
	}
	return nil
}

var (
	notices = reprise.NewTopic[notice]("notices")

	stagePrograms = []reprise.Program{
		reprise.NewProgram("collect", collect), reprise.NewProgram("receive-twice", receiveTwice), reprise.NewProgram("poll", poll), reprise.NewProgram("clear-customs", clearCustoms),
		reprise.NewProgram("subscribe", subscribe), reprise.NewProgram("watch", watch),
	}
)

// collect takes one buffered message of key per stage, and returns their number.
func collect(tx *reprise.Tx, key string) (int, error) {
	if tx.Select(proofs.Key(key), reprise.After(0)) == 1 {
		return tx.GetStage() - 1, nil
	}
	return 0, tx.Continue("collect", key)
}

// receiveTwice waits for a proof in each of two stages, and returns the ID of the second.
func receiveTwice(tx *reprise.Tx, key string) (string, error) {
	message := proofs.Key(key).Receive(tx)
	if tx.GetStage() == 1 {
		return "", tx.Continue("receive-twice", key)
	}
	return message.ID, nil
}

// poll never waits, and never ends.
func poll(tx *reprise.Tx, _ struct{}) (int, error) {
	return tx.GetStage(), tx.Continue("poll", nil)
}

// clearCustoms waits for a proof in each of two stages, and then reports whether the key "customs" has a message.
func clearCustoms(tx *reprise.Tx, _ struct{}) (bool, error) {
	if tx.GetStage() == 3 {
		return tx.Select(proofs.Key("customs"), reprise.After(0)) == 0, nil
	}
	tx.Select(proofs.Key(tx.ID()), reprise.After(30*24*time.Hour))
	return false, tx.Continue("clear-customs", nil)
}

// subscribe waits for a proof in each of two stages, and reports whether it has got a publication.
func subscribe(tx *reprise.Tx, _ struct{}) (bool, error) {
	if tx.GetStage() == 1 {
		return tx.Select(notices.Key("port"), proofs.Key(tx.ID())) == 0, tx.Continue("subscribe", nil)
	}
	proofs.Key(tx.ID()).Receive(tx)
	return tx.Select(notices.Key("port"), reprise.After(0)) == 0, nil
}

// watch receives, in each stage, from 100 new topic keys of 2 kB. The last reports whether the first key repeats its publication.
func watch(tx *reprise.Tx, stageCount int) (isRepeated bool, _ error) {
	getKey := func(stage, index int) reprise.TopicKey[notice] {
		padding := strings.Repeat("k", 256)
		return notices.Key(fmt.Sprint(stage, "/", index), padding, padding, padding, padding, padding, padding, padding)
	}
	for index := range 100 {
		if tx.GetStage() > 1 {
			tx.Go(func() error { getKey(tx.GetStage()-1, index).Receive(tx); return nil })
		}
		getKey(tx.GetStage(), index).Publish(tx, notice{}, reprise.WithTTL(time.Hour))
	}
	if err := tx.Wait(); err != nil || tx.GetStage() == stageCount {
		return tx.Select(getKey(1, 0), reprise.After(0)) == 0, err
	}
	return false, tx.Continue("watch", stageCount)
}
