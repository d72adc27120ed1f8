package folder

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"time"

	"example.com/splitpoint/internal/cluster/protocol"
)

// The writer and its readers leave signs for each other beside the history. None need outlive a crash.
const (
	bufferedSign = "buffered"           // is there while the writer's vouches say so
	checkSign    = ".splitpoint-check-" // begins the name of a file that holds a room's, whose checks a reader waits for
)

func setBuffered(dir string, buffered bool) error {
	path := filepath.Join(dir, bufferedSign)
	if buffered == isBuffered(dir) {
		return nil
	} else if buffered {
		return os.WriteFile(path, nil, 0o600)
	}
	return os.Remove(path)
}

func isBuffered(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, bufferedSign))
	return !errors.Is(err, os.ErrNotExist)
}

// askForChecks does nothing for a reader that may not write in the folder.
func askForChecks(dir, room string) (withdraw func()) {
	file, err := os.CreateTemp(dir, checkSign)
	if err != nil {
		return func() {}
	}
	_ = file.Chmod(0o644) // the writer may be another user, and the folder keeps all others out
	_, _ = file.WriteString(room)
	_ = file.Close()
	return func() { _ = os.Remove(file.Name()) }
}

// roomsToCheck also removes the signs of readers that have died.
func roomsToCheck(dir string) (rooms []protocol.RoomDigest) {
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), checkSign) {
			continue
		}
		path := filepath.Join(dir, entry.Name())
		if room, err := os.ReadFile(path); err == nil {
			rooms = append(rooms, protocol.DigestOfRoom(string(room)))
		}
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()).Abs() > time.Minute {
			_ = os.Remove(path)
		}
	}
	return rooms
}
