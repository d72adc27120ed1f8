package wait

import "sync"

// Memo is a Once for each key. The zero value is ready.
type Memo[K comparable, V any] struct{ calls sync.Map }

// Has reports whether Get has been called for the key.
func (m *Memo[K, V]) Has(key K) bool {
	_, has := m.calls.Load(key)
	return has
}

// Get returns the result of the first f that was given for the key.
func (m *Memo[K, V]) Get(key K, f func() (V, error)) (V, error) {
	kept, _ := m.calls.LoadOrStore(key, Once(f))
	return kept.(func() (V, error))()
}
