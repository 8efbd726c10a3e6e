package lint

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// size is what a reader of the node and its Go library must hold in mind. Tests and the lab are left out.
type size struct{ lines, constants, timers int }

// recorded makes a rise a choice that shows in a diff. Before raising it, look for what the new mechanism replaces.
var recorded = size{lines: 123_000, constants: 1735, timers: 272}

func TestTheCodeIsAsLargeAsRecorded(t *testing.T) {
	var counted size
	for _, folder := range []string{"client", "cmd/larchmont", "internal", "protocol"} {
		err := filepath.WalkDir(filepath.Join(root, folder), func(path string, entry fs.DirEntry, err error) error {
			switch {
			case err != nil:
				return err
			case entry.IsDir() && (entry.Name() == "lab" || entry.Name() == "_asm" || strings.HasSuffix(path, "test")):
				return filepath.SkipDir
			case strings.HasSuffix(path, ".go") && !strings.HasSuffix(path, "_test.go"):
				return counted.add(path)
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	// A fall of a fiftieth is recorded too, so that it cannot be spent unseen.
	near := func(count, most int) bool { return count <= most && count > most-most/50 }
	if !near(counted.lines, recorded.lines) || !near(counted.constants, recorded.constants) || !near(counted.timers, recorded.timers) {
		t.Errorf("the code has %+v, and this file records %+v", counted, recorded)
	}
}

func (s *size) add(path string) error {
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, path, nil, parser.ParseComments|parser.SkipObjectResolution)
	if err != nil || ast.IsGenerated(file) {
		return err
	}
	s.lines += files.File(file.Pos()).LineCount()
	for node := range ast.Preorder(file) {
		switch node := node.(type) {
		case *ast.GenDecl:
			s.constants += numericConstants(node)
		case *ast.SelectorExpr:
			if from, named := node.X.(*ast.Ident); named && slices.Contains(timers[from.Name], node.Sel.Name) {
				s.timers++
			}
		}
	}
	return nil
}

// timers are the functions that start one, by package.
var timers = map[string][]string{
	"time":    {"After", "AfterFunc", "NewTicker", "NewTimer", "Sleep", "Tick"},
	"context": {"WithDeadline", "WithTimeout", "WithTimeoutCause"},
	"await":   {"Signal", "Sleep", "Ticks"},
}

// numericConstants counts those whose value has a number or a unit of time in it.
func numericConstants(declaration *ast.GenDecl) (count int) {
	if declaration.Tok != token.CONST {
		return 0
	}
	for _, spec := range declaration.Specs {
		for _, value := range spec.(*ast.ValueSpec).Values {
			if slices.ContainsFunc(slices.Collect(ast.Preorder(value)), isQuantity) {
				count++
			}
		}
	}
	return count
}

func isQuantity(node ast.Node) bool {
	if name, named := node.(*ast.Ident); named {
		return name.Name == "time"
	}
	literal, isLiteral := node.(*ast.BasicLit)
	return isLiteral && (literal.Kind == token.INT || literal.Kind == token.FLOAT)
}
