package topology

import (
	"path/filepath"
	"reflect"
	"testing"
)

func TestRetiredGroupFreesItsAddressesAndSurvivesTheFile(t *testing.T) {
	groups, err := AssignNodes([]string{"a", "b", "c", "d", "e"}, 2, 7000, 8000)
	if err != nil {
		t.Fatal(err)
	}
	path, added := filepath.Join(t.TempDir(), "topology.toml"), Group{IsAdded: true, Nodes: groups[1].Nodes}
	if err := (&Topology{ClusterID: "cluster", Groups: groups}).Save(path); err != nil {
		t.Fatal(err)
	}
	for _, err := range []error{MarkRetired(path, 1), MarkRetired(path, 1), AppendGroups(path, []Group{added})} {
		if err != nil {
			t.Fatal(err)
		}
	}
	loaded, err := Load(path)
	if err != nil {
		t.Fatal(err)
	}
	expected := Layout{InitialGroupCount: 2, GroupCount: 3, RemovedGroups: []uint32{1}}
	if layout := loaded.GetLayout(); !reflect.DeepEqual(layout, expected) || loaded.CheckLayout(expected) != nil {
		t.Fatalf("the layout is %v, expected %v", layout, expected)
	}
	// A backup from before the resize needs the earlier groups.
	earlier := Layout{InitialGroupCount: 2, GroupCount: 2}
	if loaded.CheckLayout(earlier) == nil || loaded.ApplyLayout(earlier) != nil || loaded.CheckLayout(earlier) != nil {
		t.Fatalf("the layout is %v, expected %v", loaded.GetLayout(), earlier)
	}
}
