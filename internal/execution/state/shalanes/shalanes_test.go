package shalanes

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// ways gains those that this processor has.
var ways = map[string]func([]Job){"best": Sum, "portable": sumPortably}

func jobOf(message []byte) Job {
	return Job{Pad(slices.Clone(message), len(message)), new([sha256.Size]byte)}
}

func TestEveryWayHashesMixedLengthsAsTheLibraryWould(t *testing.T) {
	for name, sum := range ways {
		source := rand.NewChaCha8([32]byte{})
		random := rand.New(source)
		for round := range 3000 {
			var jobs []Job
			var want [][sha256.Size]byte
			for i := range 1 + round%40 {
				length := round // Every length comes, at every place.
				if i != round%7 {
					length = random.IntN(1 + round)
				}
				message := make([]byte, length)
				_, _ = source.Read(message)
				jobs, want = append(jobs, jobOf(message)), append(want, sha256.Sum256(message))
			}
			sum(jobs)
			for i, job := range jobs {
				if *job.Sum != want[i] {
					t.Fatalf("%s: job %d of %d, of %d bytes: got %x, want %x", name, i, len(jobs), len(job.Message), *job.Sum, want[i])
				}
			}
		}
	}
}

func TestAMessageWithoutPaddingIsRefused(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Error("it was hashed")
		}
	}()
	Sum([]Job{{make([]byte, 65), new([sha256.Size]byte)}})
}

func BenchmarkSum(b *testing.B) {
	for _, length := range []int{105, 1943} { // A branch, and a leaf of 48 accounts.
		jobs := make([]Job, 64)
		for i := range jobs {
			jobs[i] = jobOf(make([]byte, length))
		}
		for name, sum := range ways {
			b.Run(fmt.Sprint(length, "/", name), func(b *testing.B) {
				for b.Loop() {
					sum(jobs)
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(jobs)), "ns/hash")
			})
		}
	}
}
