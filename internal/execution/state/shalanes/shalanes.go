// Package shalanes computes SHA-256 of many messages at once.
//
// Each round of one hash waits for the last, which leaves most of a processor idle. AVX-512 runs sixteen hashes side by
// side, one in each lane. The SHA instructions have room for two. With neither, or under the build tag purego, it calls
// crypto/sha256 for each. GODEBUG=cpu.avx512f=off shows what a processor without the first would do.
package shalanes

import (
	"crypto/sha256"
	"encoding/binary"
)

//go:generate go run -C _asm . -out ../shalanes_amd64.s -pkg shalanes

const lengthBytes = 8

// A Job is a message that has been through [Pad], and the place for its hash.
type Job struct {
	Message []byte
	Sum     *[sha256.Size]byte
}

// Pad appends the padding for the message that is the last so many bytes of a buffer.
func Pad(buffer []byte, length int) []byte {
	zeros := -(length + 1 + lengthBytes) & (sha256.BlockSize - 1)
	return binary.BigEndian.AppendUint64(append(append(buffer, 0x80), make([]byte, zeros)...), 8*uint64(length))
}

// Sum does the jobs. Those that run side by side take as long as the longest, so sort them if their lengths differ.
func Sum(jobs []Job) {
	for i := range jobs {
		if length := len(jobs[i].Message); length == 0 || length%sha256.BlockSize != 0 {
			panic("shalanes: a message lacks its padding")
		}
	}
	sum(jobs)
}

func sumPortably(jobs []Job) {
	for _, job := range jobs {
		*job.Sum = sha256.Sum256(job.Message[:binary.BigEndian.Uint64(job.Message[len(job.Message)-lengthBytes:])/8])
	}
}
