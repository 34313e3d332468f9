package node

import "github.com/gendry-freight/reprise/internal/server"

func (n *node) addInspectionRoutes(*server.Routes) {}
