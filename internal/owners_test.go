package internal_test

import (
	"bytes"
	"go/ast"
	"go/types"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"

	"golang.org/x/tools/go/packages"

	. "example.com/splitpoint/internal/base/expect"
)

const debugFolder = "example.com/splitpoint/internal/debug/"

// stages are the packages that work out an answer, from the first on. Each package comment says which facts it owns.
var stages = []string{"report", "ruling", "roster", "silence", "facts", "finding", "gate", "heal", "culprit", "analysis", "agree", "listing", "verdict"}

// debugPackages also has the commands, since they are handed reports.
var debugPackages = sync.OnceValue(func() []*packages.Package {
	return Must(packages.Load(&packages.Config{Mode: packages.LoadSyntax}, "./debug/...", "./cli/..."))
})

// stageOf returns a package's place among the stages, or -1.
func stageOf(importPath string) int {
	return slices.Index(stages, strings.TrimPrefix(importPath, debugFolder))
}

func TestEachPackageOfDebugIsSmallAndSaysWhatItIsFor(t *testing.T) {
	const mostLines = 7000 // without its tests
	for _, p := range debugPackages() {
		if !strings.HasPrefix(p.PkgPath, debugFolder) {
			continue
		}
		lines := 0
		for _, file := range p.GoFiles {
			lines += bytes.Count(Must(os.ReadFile(file)), []byte("\n"))
		}
		if lines > mostLines {
			t.Errorf("%s has %d lines, and the most is %d: give some of its facts to a package of their own", p.Name, lines, mostLines)
		}
		if !slices.ContainsFunc(p.Syntax, func(f *ast.File) bool { return strings.HasPrefix(f.Doc.Text(), "Package "+p.Name) }) {
			t.Errorf("%s has no package comment", p.Name)
		}
	}
}

func TestAStageImportsOnlyEarlierOnes(t *testing.T) {
	found := 0
	for _, p := range debugPackages() {
		if stageOf(p.PkgPath) < 0 {
			continue
		}
		found++
		for imported := range p.Imports {
			if stageOf(imported) > stageOf(p.PkgPath) {
				t.Errorf("%s imports %s, a later stage", p.Name, path.Base(imported))
			}
		}
	}
	Equal(t, "the stages that were found", found, len(stages))
}

// A stage's values are read-only elsewhere. A copy is its holder's to change, and so is a report but for its outcome.
func TestOnlyItsOwnerChangesAFact(t *testing.T) {
	outcomes := 0
	for _, p := range debugPackages() {
		eachWrite(p, func(at ast.Node, field *types.Var, isShared bool) {
			where, owner := p.Fset.Position(at.Pos()), field.Pkg()
			switch {
			case owner.Path() == debugFolder+"report":
				if field.Name() != "Outcome" {
					return
				} else if outcomes++; p.Name != "ruling" {
					t.Errorf("%v sets a report's outcome, and only ruling.Decide may", where)
				}
			case isShared && owner.Path() != p.PkgPath && stageOf(owner.Path()) >= 0:
				t.Errorf("%v changes %s, which package %s owns", where, field.Name(), owner.Name())
			}
		})
	}
	if outcomes == 0 {
		t.Error("nothing sets a report's outcome: has that field moved?")
	}
}

// eachWrite visits the fields that a package gives a value, or whose elements it does. A shared one may lie in a value that others hold.
func eachWrite(p *packages.Package, visit func(at ast.Node, field *types.Var, isShared bool)) {
	assigned := func(target ast.Expr) {
		isElement := false
		for indexed, is := target.(*ast.IndexExpr); is; indexed, is = target.(*ast.IndexExpr) {
			target, isElement = indexed.X, true
		}
		selector, _ := target.(*ast.SelectorExpr)
		if s := p.TypesInfo.Selections[selector]; s != nil {
			visit(target, s.Obj().(*types.Var), isElement || isBehindAPointer(s))
		}
	}
	for _, file := range p.Syntax {
		for node := range ast.Preorder(file) {
			switch node := node.(type) {
			case *ast.AssignStmt:
				for _, target := range node.Lhs {
					assigned(target)
				}
			case *ast.IncDecStmt:
				assigned(node.X)
			case *ast.KeyValueExpr:
				key, _ := node.Key.(*ast.Ident)
				if field, is := p.TypesInfo.Uses[key].(*types.Var); is && field.IsField() {
					visit(node, field, false)
				}
			}
		}
	}
}

// isBehindAPointer reports whether the struct that declares a selected field is reached by a pointer to it.
func isBehindAPointer(s *types.Selection) bool {
	holder := s.Recv()
	for _, i := range s.Index()[:len(s.Index())-1] {
		if pointer, is := holder.Underlying().(*types.Pointer); is {
			holder = pointer.Elem()
		}
		holder = holder.Underlying().(*types.Struct).Field(i).Type()
	}
	_, is := holder.Underlying().(*types.Pointer)
	return is
}
