package network_test

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/larchmont-pay/larchmont/protocol/ledger"
	"github.com/larchmont-pay/larchmont/protocol/network"
	"github.com/larchmont-pay/larchmont/protocol/network/networktest"
)

// installedFile is number 5, which two of keys 1, 2 and 3 must sign.
func installedFile() *network.File {
	return networktest.SignedBy(&network.File{
		Sequence: 5, Signers: networktest.Signers(2, 1, 2, 3),
		Genesis: network.Genesis{Difficulty: 10, BlockTimeMs: 1000}, Handoff: &network.Handoff{Threshold: 100},
	}, 1, 2)
}

func TestOnlyANewerFileThatTheHeldKeysSignedReplacesTheInstalledOne(t *testing.T) {
	signedBy := func(keys ...byte) func(*network.File) {
		return func(f *network.File) { networktest.SignedBy(f, keys...) }
	}
	newKeys := func(f *network.File) { f.Signers = networktest.Signers(1, 8) }
	type steps = []func(*network.File)
	for name, c := range map[string]struct {
		steps steps
		want  error
	}{
		"any two":           {steps{signedBy(3, 1)}, nil},
		"a gap in numbers":  {steps{func(f *network.File) { f.Sequence = 50 }, signedBy(1, 2)}, nil},
		"none":              {nil, network.ErrUnsigned},
		"one and outsiders": {steps{signedBy(1, 8, 9)}, network.ErrUnsigned},
		"one, twice": {
			steps{signedBy(1), func(f *network.File) { f.Signatures = slices.Repeat(f.Signatures, 2) }}, network.ErrUnsigned,
		},
		"the last file's signatures": {
			steps{func(f *network.File) { f.Signatures = installedFile().Signatures }}, network.ErrUnsigned,
		},
		"its own keys alone": {steps{newKeys, signedBy(8)}, network.ErrUnsigned},
		"a lower bar": {
			steps{func(f *network.File) { f.Signers.Needed = 1 }, signedBy(1)}, network.ErrUnsigned,
		},
		"new keys that have not signed": {steps{newKeys, signedBy(1, 2)}, network.ErrUnsigned},
		"no keys any more": {
			steps{func(f *network.File) { f.Signers = network.Signers{} }, signedBy(1, 2)}, network.ErrUnsigned,
		},
		"old keys and new": {steps{newKeys, signedBy(1, 2, 8)}, nil},
		"older":            {steps{func(f *network.File) { f.Sequence = 4 }, signedBy(1, 2)}, network.ErrOlder},
		"the same number":  {steps{func(f *network.File) { f.Sequence = 5 }, signedBy(1, 2)}, network.ErrSameNumber},
	} {
		file := installedFile().Next()
		for _, step := range c.steps {
			step(file)
		}
		if err := file.Revision().CheckReplaces(installedFile().Revision()); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

func TestAFileThatNamesNoKeysCanBeRunButNeverReplaced(t *testing.T) {
	keyless := &network.File{Genesis: installedFile().Genesis}
	if err := keyless.Revision().CheckReplaces(keyless.Revision()); err != nil {
		t.Error(err)
	}
	for _, next := range []*network.File{keyless.Next(), installedFile()} {
		if err := next.Revision().CheckReplaces(keyless.Revision()); !errors.Is(err, network.ErrUnsigned) {
			t.Error(err)
		}
	}
}

// It goes by reflection, so that a field which is added later is covered too.
func TestASignatureCoversEveryFieldOfTheFile(t *testing.T) {
	file := installedFile()
	file.Currency, file.EarlierPlans = &network.Currency{Unit: "LAR"}, []network.Plan{{Threshold: 50}}
	file.Handoff.Beacon = &network.Beacon{Validators: make([]network.Validator, 1), Refunds: make([]ledger.Withdrawal, 1)}
	held, tried := networktest.SignedBy(file, 1, 2, 3).Revision().Signers(), 0
	held.Keys = slices.Clone(held.Keys)
	var alter func(path string, v reflect.Value)
	alter = func(path string, v reflect.Value) {
		switch {
		case path == ".Signatures":
		case v.Kind() == reflect.Pointer && !v.IsNil():
			alter(path, v.Elem())
		case v.Kind() == reflect.Struct:
			for i := range v.NumField() {
				alter(path+"."+v.Type().Field(i).Name, v.Field(i))
			}
		case (v.Kind() == reflect.Slice || v.Kind() == reflect.Array) && v.Len() > 0:
			alter(path, v.Index(0))
		case v.CanUint() || v.CanInt() || v.Kind() == reflect.Bool || v.Kind() == reflect.String:
			was := reflect.ValueOf(v.Interface())
			defer v.Set(was)
			switch tried++; {
			case v.CanUint():
				v.SetUint(v.Uint() ^ 1)
			case v.CanInt():
				v.SetInt(v.Int() ^ 1)
			case v.Kind() == reflect.Bool:
				v.SetBool(!v.Bool())
			default:
				v.SetString(v.String() + "X")
			}
			if r := file.Revision(); held.Count(r.ChainID(), r.Notice()) != 0 {
				t.Errorf("%s can be changed after signing", path)
			}
		}
	}
	alter("", reflect.ValueOf(file))
	if r := file.Revision(); tried < 20 || r.CheckFirst() != nil {
		t.Errorf("only %d fields were tried, or they were not put back", tried)
	}
}

func TestSignaturesSurviveBothEncodingsAndLaterPrograms(t *testing.T) {
	file := installedFile()
	text, err := file.Encode()
	read, readErr := network.Parse(text)
	passed, passErr := network.ParseRevision(file.Revision().Encode())
	if err := errors.Join(err, readErr, passErr); err != nil {
		t.Fatal(err)
	}
	whole, err := passed.File(file.Genesis)
	if err != nil || !reflect.DeepEqual(whole, file) {
		t.Errorf("%+v, %v", whole, err)
	}
	const want = "5-d9c70fe00395a9fdf6d63ce0" // If this changes, so does what every published signature covers.
	for _, revision := range []*network.Revision{read.Revision(), passed} {
		if revision.Name() != want || revision.CheckFirst() != nil {
			t.Errorf("it became %s: %v", revision.Name(), revision.CheckFirst())
		}
	}
}

func TestEachRevisionListsThePlansBeforeIt(t *testing.T) {
	second := installedFile().Next()
	second.Handoff.Threshold = 0
	third := second.Next()
	third.Handoff.Threshold = 300
	if got := third.Next().EarlierPlans; !slices.Equal(got, []network.Plan{{Threshold: 100}, {Threshold: 300}}) {
		t.Error(got)
	}
}
