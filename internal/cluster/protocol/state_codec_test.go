package protocol

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
)

// fillAll gives every field a random value, so that one which the codec leaves out shows.
func fillAll(v reflect.Value, random *rand.Rand) {
	switch v.Kind() {
	case reflect.Bool:
		v.SetBool(random.IntN(2) == 0)
	case reflect.Int64:
		v.SetInt(int64(random.Uint64()) >> random.IntN(64))
	case reflect.String:
		v.SetString(strings.Repeat("é\xff", random.IntN(400)>>random.IntN(10)))
	case reflect.Struct:
		for i := range v.NumField() {
			if v.Field(i).CanSet() {
				fillAll(v.Field(i), random)
			}
		}
	case reflect.Slice, reflect.Array:
		if n := random.IntN(5) - 1; n >= 0 && v.Kind() == reflect.Slice {
			v.Set(reflect.MakeSlice(v.Type(), n, n))
		}
		for i := range v.Len() {
			fillAll(v.Index(i), random)
		}
	default:
		v.SetUint(random.Uint64() >> random.IntN(65))
	}
}

func randomValue[T any](seed uint64) (value T) {
	fillAll(reflect.ValueOf(&value).Elem(), rand.New(rand.NewPCG(seed, 0)))
	return value
}

func checkSpelling[T any](t *testing.T, value T, tagged any) {
	t.Helper()
	var read T
	encoded := Encode(value)
	if err := Decode(encoded, &read); err != nil || !bytes.Equal(encoded, Encode(tagged)) || !reflect.DeepEqual(read, value) {
		t.Fatalf("%+v is spelt %x, want %x, and reads as %+v, %v", value, encoded, Encode(tagged), read, err)
	}
}

func TestLogsAndClaimsAreSpeltAsTheirTagsSay(t *testing.T) {
	for seed := range uint64(2000) {
		log, claim := randomValue[Log](seed), randomValue[LogClaim](seed)
		checkSpelling(t, log, taggedLog(log))
		checkSpelling(t, claim, taggedLogClaim(claim))
		stored := EncodeClaim(claim.Claim)
		read, err := DecodeClaim(stored)
		if err != nil || !bytes.Equal(stored[1:], Encode(claim.Claim)[1:]) || !reflect.DeepEqual(read, claim.Claim) {
			t.Fatalf("%+v is stored as %x, and reads as %+v, %v", claim.Claim, stored, read, err)
		}
		r := itemReader{rest: Encode(randomValue[Run](seed))[1:]}
		new(Run).readFrom(&r)
		if !r.readAll() {
			t.Fatalf("seed %d: a run that the library wrote is left to it", seed)
		}
	}
}

func FuzzLogsAndClaimsAreReadAsTheirTagsSay(f *testing.F) {
	for seed := range uint64(8) {
		f.Add(Encode(randomValue[Log](seed))[1:])
		f.Add(Encode(randomValue[Claim](seed))[1:])
		claim := Encode(randomValue[LogClaim](seed))[1:]
		f.Add(claim)
		f.Add(bytes.ReplaceAll(claim, []byte{itemFalse}, []byte{itemNull}))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		same := func(got any, gotErr error, want any, wantErr error) {
			if (gotErr == nil) != (wantErr == nil) || (gotErr == nil && !reflect.DeepEqual(got, want)) {
				t.Fatalf("got %+v, %v: want %+v, %v", got, gotErr, want, wantErr)
			}
		}
		var logs [2]Log
		var claims [2]LogClaim
		same(&logs[0], decoder.Unmarshal(encoded, &logs[0]), &logs[1], decoder.Unmarshal(encoded, (*taggedLog)(&logs[1])))
		same(&claims[0], decoder.Unmarshal(encoded, &claims[0]), &claims[1], decoder.Unmarshal(encoded, (*taggedLogClaim)(&claims[1])))
		got, gotErr := DecodeClaim(append([]byte{claimVersion}, encoded...))
		want, wantErr := decodeByTags(claimVersion, encoded)
		same(got, gotErr, want, wantErr)
		if wantErr == nil {
			end, isClosed := ClosedEnd(EncodeClaim(want))
			same([]any{end, isClosed}, nil, []any{want.End, want.Closed}, nil)
		}
	})
}
