package pack

import (
	"container/list"
	"sync"
)

// budgetStep is how finely a basis is charged. A smaller one costs nothing, and so takes no lock.
const budgetStep = 1 << 10

// Budget bounds the memory of one recorder's bases. Past it, those that grew longest ago
// are freed, which only makes their logs' next records longer. It is safe for concurrent use.
type Budget struct {
	Bytes int64

	mu    sync.Mutex
	spent int64
	line  list.List // of the *Basis that are charged
}

// NewBasis returns one that counts until its Release.
func (u *Budget) NewBasis() *Basis { return &Basis{budget: u} }

// Release ends the use of a basis, which may be nil.
func (b *Basis) Release() {
	if b != nil {
		b.charge(0)
	}
}

// charge notes a basis's size. The caller holds no lock.
func (b *Basis) charge(size int) {
	bytes := int64(size / budgetStep * budgetStep)
	if b.budget == nil || bytes == b.charged.Load() {
		return
	}
	for _, old := range b.budget.book(b, bytes) {
		old.mu.Lock()
		old.shortener.Free()
		old.mu.Unlock()
	}
}

// book returns the bases that have to be freed.
func (u *Budget) book(b *Basis, bytes int64) (excess []*Basis) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for u.set(b, bytes); u.spent > u.Bytes; {
		oldest := u.line.Front().Value.(*Basis)
		u.set(oldest, 0)
		excess = append(excess, oldest)
	}
	return excess
}

// set needs u.mu.
func (u *Budget) set(b *Basis, bytes int64) {
	if u.spent += bytes - b.charged.Swap(bytes); b.inLine != nil {
		u.line.Remove(b.inLine)
	}
	if b.inLine = nil; bytes > 0 {
		b.inLine = u.line.PushBack(b)
	}
}
