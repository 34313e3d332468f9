package objectstore

import (
	"context"
	"crypto/rand"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"

	"github.com/gendry-freight/reprise/internal/format/storeurl"
	"github.com/gendry-freight/reprise/internal/localcluster/loopback"
	"github.com/gendry-freight/reprise/internal/platform/childprocess"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// startSeaweedFS returns the query of a URL for a server with the bucket "bucket", and puts its credentials into the environment.
func startSeaweedFS(t *testing.T) string {
	executable, err := exec.LookPath("weed")
	if err != nil {
		executable, err = exec.LookPath("../../../bin/seaweedfs/bin/weed")
	}
	if err != nil {
		t.Skip("SeaweedFS is not installed; run 'make seaweedfs'")
	}
	directory, secret := t.TempDir(), rand.Text()
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", secret)
	arguments := []string{
		"server", "-ip=127.0.0.1", "-dir=" + directory, "-master.telemetry=false", "-master.peers=none", "-master.volumeSizeLimitMB=64", "-volume.max=32",
		"-volume.minFreeSpace=0", "-s3", "-s3.port.iceberg=0",
	}
	var ports loopback.Reservations
	t.Cleanup(ports.Release)
	var address string
	for _, name := range []string{"master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc", "s3.port.grpc", "s3.port"} {
		address, err = ports.Reserve(0)
		testkit.RequireNoError(t, err)
		_, port, _ := net.SplitHostPort(address)
		arguments = append(arguments, "-"+name+"="+port)
		t.Cleanup(func() {
			sockets, _ := filepath.Glob("/tmp/seaweedfs-*-" + port + ".sock") // A killed server leaves them.
			for _, path := range sockets {
				testkit.RequireNoError(t, os.Remove(path))
			}
		})
	}
	command, exited := exec.CommandContext(t.Context(), executable, arguments...), make(chan struct{})
	var output []byte
	logFile, err := os.Create(filepath.Join(directory, "weed.log"))
	testkit.RequireNoError(t, err)
	command.Stderr = logFile
	go func() {
		defer close(exited)
		_ = childprocess.Run(command, nil) // The wait below reports an early exit.
		logFile.Close()
		output, _ = os.ReadFile(logFile.Name())
	}()
	t.Cleanup(func() {
		<-exited
		if t.Failed() {
			t.Logf("the log of weed:\n%s", output)
		}
	})

	query := "?region=us-east-1&endpoint=http://" + address
	parsed, err := storeurl.Parse("s3://bucket" + query)
	testkit.RequireNoError(t, err)
	store, err := openBucket(context.Background(), parsed.Store)
	testkit.RequireNoError(t, err)
	time.Sleep(15 * time.Second) // A new master creates only one volume until then.
	testkit.WaitUntil(t, "SeaweedFS stores objects", func() bool {
		select {
		case <-exited:
			t.Fatal("weed has exited")
		default:
		}
		_ = store.client.MakeBucket(t.Context(), "bucket", minio.MakeBucketOptions{}) // It exists after an earlier attempt.
		// A new server stalls concurrent uploads until it has created its volumes.
		var uploads errgroup.Group
		for range 16 {
			uploads.Go(func() error { return createText(store, rand.Text(), "text") })
		}
		return uploads.Wait() == nil
	})
	return query
}

func TestSeaweedFS(t *testing.T) {
	query := startSeaweedFS(t)
	checkStore(t, "s3://bucket/prefix"+query)
	// SeaweedFS creates a missing bucket, so only wrong credentials make it inaccessible.
	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
	checkMissingStore(t, "s3://bucket/prefix"+query)
}
