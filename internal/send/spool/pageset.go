package spool

import "math/bits"

// pageSet is the free pages of memory. It hands out the lowest first, so what is appended within some milliseconds
// lies side by side, whichever queues it is for, and the mirror writes it in one call.
type pageSet struct {
	words   []uint64 // a bit for each page
	nonzero []uint64 // a bit for each word
	count   int
}

func (s *pageSet) add(p page) {
	word := int(p / 64)
	for len(s.words) <= word {
		s.words, s.nonzero = append(s.words, make([]uint64, 64)...), append(s.nonzero, 0)
	}
	s.words[word] |= 1 << (p % 64)
	s.nonzero[word/64] |= 1 << (word % 64)
	s.count++
}

// addChunk adds the pages from one to the end of its chunk.
func (s *pageSet) addChunk(from page) {
	for p := from; p/chunkPages == from/chunkPages; p++ {
		s.add(p)
	}
}

// take moves the lowest n pages, which it must have, to the end of a list.
func (s *pageSet) take(pages []page, n int) []page {
	s.count -= n
	for i := 0; n > 0; {
		if s.nonzero[i] == 0 {
			i++
			continue
		}
		word := 64*i + bits.TrailingZeros64(s.nonzero[i])
		pages, n = append(pages, page(64*word+bits.TrailingZeros64(s.words[word]))), n-1
		if s.words[word] &= s.words[word] - 1; s.words[word] == 0 {
			s.nonzero[i] &= s.nonzero[i] - 1
		}
	}
	return pages
}
