// Flipped-bits changes short records in a node's block files, and gives them sound checksums,
// as a fault of the node's memory would. Only their chains can then show it.
//
//	flipped-bits EVERY FILE...
//
// It flips one bit in one of EVERY blocks.
package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"log"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"strconv"

	"example.com/splitpoint/internal/format/block"
	"example.com/splitpoint/internal/format/frame"
)

func main() {
	if len(os.Args) < 2 {
		log.Fatal("usage: flipped-bits EVERY FILE...")
	}
	every, err := strconv.Atoi(os.Args[1])
	if err != nil || every < 1 {
		log.Fatal("EVERY must be a positive number")
	}
	random := rand.New(rand.NewPCG(uint64(os.Getpid()), 0))
	for _, path := range os.Args[2:] {
		if err := spoilFile(path, every, random); err != nil {
			log.Print(err) // it may have been merged
		}
	}
}

func spoilFile(path string, every int, random *rand.Rand) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	var blocks, short, spoilt int
	for f, err := range frame.Scan(file, 0, info.Size()) {
		if err != nil {
			return err
		}
		if blocks++; !block.IsShort(f.Payload) {
			continue
		} else if short++; random.IntN(every) != 0 {
			continue
		}
		if payload := flipped(f.Payload, random); payload != nil {
			if _, err := file.WriteAt(append(frame.AppendHead(nil, f.Offset, f.Tag, payload), payload...), f.Offset); err != nil {
				return err
			}
			spoilt++
		}
	}
	fmt.Printf("%s: %d blocks, %d short, %d spoilt\n", path, blocks, short, spoilt)
	return nil
}

// flipped returns a block that decodes, and differs only in its records' bodies, or nil.
func flipped(sound []byte, random *rand.Rand) []byte {
	opened, err := block.Open(sound)
	if err != nil {
		return nil
	}
	was, err := opened.Batch()
	for tries := 0; tries < 200 && err == nil; tries++ {
		b := bytes.Clone(sound[:len(sound)-crc32.Size])
		b[random.IntN(len(b))] ^= 1 << random.IntN(8)
		b = binary.LittleEndian.AppendUint32(b, crc32.Checksum(b, crc32.MakeTable(crc32.Castagnoli)))
		if opened, err := block.Open(b); err == nil {
			if is, err := opened.Batch(); err == nil && reflect.DeepEqual(is.Spans, was.Spans) && !slices.EqualFunc(is.Bodies, was.Bodies, bytes.Equal) {
				return b
			}
		}
	}
	return nil
}
