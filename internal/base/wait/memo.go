package wait

import "sync"

// Memo is a Once for each key. The zero value is ready.
type Memo[K comparable, V any] struct{ calls sync.Map }

func (m *Memo[K, V]) call(key K, f func() (V, error)) (call func() (V, error), begun bool) {
	kept, begun := m.calls.LoadOrStore(key, Once(f))
	return kept.(func() (V, error)), begun
}

// Get returns the result of the first f that was given for the key.
func (m *Memo[K, V]) Get(key K, f func() (V, error)) (V, error) {
	call, _ := m.call(key, f)
	return call()
}

// Expect is Get in the background. An error is kept for whoever needs the result.
func (m *Memo[K, V]) Expect(key K, f func() (V, error)) {
	if call, begun := m.call(key, f); !begun {
		go call() //nolint:errcheck // as above
	}
}

// Take is Get for a key that was expected. For any other it calls f, and keeps nothing.
func (m *Memo[K, V]) Take(key K, f func() (V, error)) (V, error) {
	if kept, ok := m.calls.Load(key); ok {
		f = kept.(func() (V, error))
	}
	return f()
}
